# Lineage

**Problem.** Tried as a lab's data lead would, `show` of a pin said "subset of v1/clean" without the filter. No commit named an import's source, or the function behind a key, so a function that changed under one producer left no trace.
Commits never change, so what is not recorded as they land is lost.

**The floor.** A reader must fetch the distinct facts, and a write must learn whether its one fact is new. Neither need depend on the length of the history, which grows by millions of commits an hour at the peak.

## The choice

Only the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| Each commit has its own fact. A reader walks the graph, and caches its sums. | It is the least work for a write. But the first reader opens every commit, and each later one all that came since. |
| The same, with a link past the commits that repeat one of the last few facts | More teams than that memory holds would defeat it. |
| A fact in each segment's header | A reader opens every segment, and a rerun or a subset has none. |
| A kind of note in the manifest | Merges and reverts take a change with notes for one that has undone something. |
| **A set that only grows, beside the manifest: a tail of 256 characters, and the trie that notes use** | Chosen |

A write looks for its fact in the tail, and then in the tree, whose answers a process remembers. The usual merge reads nothing more: its source says how many facts it added, and they end its tail.
Any other merge compares the two trees, past what they share. The front does that, so the trunk's queue gets only the facts that may be new, and opens no source.
New nodes lie in the commit's own pack, and all others in packs of its first parents. So the collector, `check` and backups needed no change.

## What it costs

`experiments/count_bytecodes.py` finds about 150 bytecodes in the new functions, of a front's 30,000 for a cycle of 100 rows. The totals moved by less than their noise: in lists of eight, 29,795 to 29,516 for imports and 32,185 to 32,175 for attaches.
The leader's queue, which that does not count, makes one more call for each merge. A commit has up to 256 characters and a pointer more.

In a folder, on a very busy machine, once each, in CPU:

| sources in the trunk | a cycle with a known source | with a new one | `lineage()` |
| --- | --- | --- | --- |
| 1 | 26 ms | 26 ms | 6 ms |
| 1,000 | 29 ms | 29 ms | 28 ms |
| 100,000 | 18 ms | 19 ms | 3.7 s |

One write that brought 99,000 new sources took 5.8 s. A merge that brings as many would hold up its queue about as long.

## Smaller decisions

- **A plain attach's message is no fact.** Jobs give each write its own, so the set would grow like the log, and every cycle would write nodes.
- **A request that says nothing records a gap,** as does a parent of an earlier format. So a client says outright that its rows came from no file. `copy` says nothing, since it does not carry the facts over.
- **A lost tree stops no write.** The set starts again with a gap, and earlier commits keep theirs for when the pack is restored.
- **No request's hash covers a source, a function or a filter's text.** A corpus that has moved is still the same rerun, and a replay records nothing.
