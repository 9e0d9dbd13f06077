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

## Reverted merges

The revert of a merge ends a withdrawal for some branches and not for others. A copy can end it for all, or for none.

| option | verdict |
| --- | --- |
| Restore the sample | As in 0.8.0. A withdrawn sample came back by a plain merge. |
| Drop it from the bases and write it anew, so that it conflicts | Deleted after [three rounds of bugs](rulings-on-checks-of-090.md#what-broke). It missed a sample with another, restored withdrawal (seed 11012 of `RevertedMerges`), and a second copy lost the new write (11021). |
| Ask each store for a dry run, and compare | Not built. It needs a branch in the sender, which may be read-only. |
| Refuse, before any write | Chosen. It compares the names of withdrawals before the revert and after it. |

`--as-stored` does not overrule it, since whoever passes that for a doubtful cut would then bring a withdrawn sample back.
The ways out leave facts that a copy does carry: a withdrawal, or a restore by someone who saw it.
The price is a needless refusal after the revert of a fork's merge, unless that merge was copied first.

Of 174 new seeds, two differ from the oracle, and neither merges to other content in silence.
In 12095 only the sender has a conflict, over a value of a row that the pin withdraws. In 12115 only the receiver has one, for an older pin that came after a newer.
