# A copy refuses what it cannot carry

**Problem.** [A copy carries content](copy-carries-content.md), and three things are not content. A stale value arrived as fresh, so `enrich` there never computed it again. [A doubtful cut](doubtful-cuts.md) brought its redacted words. A withdrawal that only a side release could take stayed behind: 0.8.0 pinned the copy and then warned, and a program that ignores warnings went on to merge it.

| option | verdict |
| --- | --- |
| Carry each value's inputs | Not built. They name commits that the receiver lacks. |
| Leave stale values out | No. The digests would differ, and a copy is exact. |
| Pin, and warn | It was so. By then the pin can be read and merged. |
| Refuse before the pin, with one option to overrule | Chosen. |

One option overrules three causes, so an error that named only stale values would lead its user to send redacted words. The error therefore names every cause that is known.

Cuts and stale values are checked before any write. So are a first copy's undos, since it carries none. A later copy's undos depend on what it has written, so it finds them afterwards, and deletes its branches. If it is refused for another cause first, and then overruled, the command prints what stayed behind.

A rerun of a pinned copy is refused for the same causes. Otherwise a copy by 0.8.0 would be confirmed in silence.

The warning's `ids` and `detached`, and the JSON's two lists, moved to the error `LeftBehind`. [The times](doubtful-cuts.md#time) include these checks, on pins with no computed keys.
