# The layout: commits are sets of segments

The baseline, the first commit on which `hedgerow bench` passed on a cluster, is `2b7351b`. To install it,
create an empty `README.md` and delete the `corpus._files` line from its `pyproject.toml`: both name files that came later.

## The problem

The starting design kept three tables in every commit, each a buffered tree, with compaction riding on later
commits. Working through its costs at 333 cycles a second and 800 million rows, before any code, showed three
things that would not go away with tuning.

- A branch is 4,000 commits behind, so its merge must be checked against 20 million ids that landed since. Some
  process has to hold that window, and to get it back within 3 s when the home moves.
- A scattered attach touches every chunk of its key's coverage, so each checking process needs all of it, current.
- All history is kept, so every level of every compaction is kept too.

## Options

| option | what a merge costs | why not, or why |
| --- | --- | --- |
| One chunked tree keyed by id | a rewrite of 10,000 leaves | Built and measured: `layout-against-keyed-tree.md`. |
| Buffered trees, id index inside each commit | a second probe, and a window at the home | The index part is built and measured: `where-the-index-lives.md`. |
| One address for each id, store-wide | nothing to translate | Only reasoned. The first address in the log is a natural choice, but it stops being stable once the segment of a crashed writer is collected. |
| Values keyed by the id's hash | nothing to translate | Only reasoned. A scan would probe once for each row, against once for each 64. |
| **Segments, a log, and rivals** | a few dictionary look-ups | Chosen. |

## The idea that made it work

If every segment takes a place in one log *before* it asks the index who else claims its ids, then of any two
segments that overlap, the later one is certain to see the earlier. So overlap can be found once, at the write, and
recorded. A merge does not look at ids at all: it asks whether either side knows of a rival. The home needs no
window, so it has no state to lose, and a new home is right from its first request.

It follows that a commit need only say which segments are live. There is no compaction in the graph, so history
costs a few hundred bytes a commit. There is no merge base either: a target remembers which segments it has *seen*,
and a merge takes in the rest. Repeated and criss-cross merges need no special case.

Where segments do overlap, the values are compared and what is new is written as a fresh segment. That one slow
path also handles two addresses for one id, so there are no masks of hidden rows and no alias tables.

## What it costs

- Every write waits for the index to reach its place in the log, on every shard of a zone. That barrier is the
  largest part of a write's latency (`scaling-out.md`).
- The index is outside the content-addressed graph, so a flipped bit there could duplicate a row. Each bucket has
  checksums that are tested on every probe.
- Scattered values are never rewritten in place, so scanning them needs a derived copy (the bundles).
- A replaced value is stored twice: once on the branch, and once as the merge writes it to the trunk.
- The claims of a collected segment, 13 to 21 bytes each, leave the index only when their file is next merged.
- Ids are decided by a 128-bit keyed hash (SipHash-2-4, with a key for each store), without reading the id back.
  Reading back 10,000 scattered ids would be 10,000 object reads. The chance of any collision among 10 billion
  ids is about 10^-19.

## Wrong guesses

- We expected the trunk's queue to be the limit. It uses a third of one core at 333 merges a second.
- We budgeted in bytes and in NumPy time. What ran out first was the count of messages.
