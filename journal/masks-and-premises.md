# Overlap: masks, narrow premises, and plans that are mended

## The problem

In 0.3.0, overlapping merges cost 100 to 900 times what fresh ones did (`benchmarks/overlap.py`), and the bad day ran
at 43% of the default mix with a merge p99 of 1.5 s. Reading the plans showed four separate causes.

1. A plan watched the whole state of every segment that its probe met. 256 workers that replaced different cells of one old
   segment all raised that segment's shadow, so each landing spoiled the other 255.
2. A segment was adopted whole or rewritten, so one shared id copied 9,999 rows, and the copy was one more rival for the next.
3. A stale plan began again from nothing.
4. Only one stale merge at a time had a reservation. The rest raced.

## What was chosen

**Masks.** A commit holds a segment through a list of cuts. A duplicate, a removed row and a row outside a subset are all
masked out, and differ elsewhere: a duplicate's segment is *seen*, a removed row has a revision that says so, and a subset's
segment is not seen. Small masks of a leaf share one sorted array, so a scattered look-up tests all of them with one search.

**Premises by cell.** For a cell that it changes, a plan needs only that the *unseen* rivals at that cell stay absent, and that
its own segment's shadow stays. The old segment that it overlays is not watched at all. For a row that it leaves alone it needs
nothing but one counter of removals, since only a removal can take a row away. `engine/drafting/draft.py` has the argument.

**The write's plan is the merge's plan.** A plan is right on any head where its premises hold, and a fork's first write was planned
on a head of the trunk. So the commit keeps the plan, and the merge proposes it again. 0.3.0 did this only for a write with no rivals.
Now a replace, or an import that was half duplicate, merges with no probe and no read.

**Parts.** Each unseen segment has its own premises, and a second attempt keeps the parts that still hold, with what they stored.

**Turns.** Stale merges that would spoil each other wait in line, and plan once more each.

## Options that lost

| option | why not |
| --- | --- |
| Racing, with the new masks and premises (`experiments/crowd_races.py`) | When every two of 64 imports share an id: 2,011 plans and 7.5 s, against 125 plans and 0.8 s in turn. With 16: 120 against 29 plans. |
| Settling a crowd at the queue, from stored facts about each pair of segments | Only reasoned. A fact must say whether the shared rows are *equal*, so each write would compare itself with every rival, dead ones too: the cost that we wanted gone. It would also put bulk work in the one process that every merge passes through. |
| A rerun adopts the segment number of its twin | Only reasoned. Its merge would count 0 unchanged, `history` would credit the abandoned job, and the collector could take the segment meanwhile. Twins keep their numbers, and the index shares their claims. |
| Masking out the old value on a replace, so that one position stands for each cell | Only reasoned. 256 scattered replaces would each rewrite the old segment's mask, and would watch it. Format 1 needs overlays anyway. |
| Raising shadows in both directions, so that a plan watches only its own segment | Wrong. A rival that was planned before our segment existed cannot know it. |

## What it costs

- A removal anywhere on a branch makes every plan in flight there stale once. That is a coarse premise, chosen since removals are rare.
- A segment that is mostly duplicate stays stored whole if a merge needs one row of it. A write stores a small part again if it needs under half.
- A rerun whose rows lie in thousands of old segments must still read a page of each to compare them. Only a hash of each row's content
  in the index would avoid that, at 8 bytes a row or more. We kept the memory.

## Wrong guesses

- A kept part of values was thrown away if this merge planned its rows again, and we thought that enough. But another merge could take
  those rows in first, masking some out, and the kept part then put values where no row was: a dropped key. One racing test failed 3 runs in 60.
  A part of values now rests on its rows' segments too.
  The fault checker met it too, as a revert that removed 21 and not 28. The revert was right, and had found seven keys missing. A replay of
  its 29 commits was right in order, and wrong with that one merge overtaken. So a test now overtakes plans on purpose: 13 of 60 seeds catch this.
- We expected to need overlap remembered by position, as a stored fact. Once premises were narrow, the usual crowds settled in
  two rounds, and a plan's probe was cheap enough to repeat.
- A merge passed on only the segments that its source *held*, not those that it had merely seen. That was in 0.3.0 too: merging an
  ancestor could count a row as unchanged. More seeds of the model found it.
- A wide schema was first shared between commits and left uncompressed. A small cycle beside 10,000 keys then stored 3.5 times
  what it did beside 100, since the shared part is written again now and then. Compressing large packs made it 1.0.
- After 1% of 400 keys changed, one segment for the union of the changed rows still scanned 3.8 times slower, for its 2% of gaps.
  Storing the batch whole when over half of its rows changed gave 2.1.

## How a plan gets its turn, as of 0.9.0

A merge stores a new segment only to combine two revisions, or to move values to the target's copy of a row.

The trunk's queue checks them against the current head, and lands up to 256 merges with one pack and one transaction. If a premise has failed,
the front plans the affected segments again. After two failures, the queue holds back the merges that would spoil it. If other processes spoil it still, a **notice** in the metadata has them wait too.
`protect` and `delete_branch` swap the ref outside the queue, and get their turn by such a notice. So does a swap that has lost its races for 2 s.
In a cluster, others are held back for 2 s at most. A front that needs longer hands the request to the leader's node, which has no such limit.
Such a request has gates of its own there, and is never handed on, so fronts that disagree on the leader cannot wait for each other.
If it fails there, two other nodes try it, under a quarter of the reservation that the first would need. Failing those, the first does it, with no limit.

In a folder, a notice for over 2 s carries its request, as an **errand**. Data of over 4 MiB lies in an object, for processes with memory to spare. Once the holder has shown life, a process that waits runs that under the same op id, for 2 s or a sixteenth of the notice's time. So its wait depends on its own speed. The request must have the hash of a notice that still stands. A collection drops the notices of operations that have no lease.
A process that keeps losing the race for the log's end hands its entries in, and whoever appends next writes them first.

A large plan is **prepared**: its front stores the new tree, and the queue only replays on that what the branch did meanwhile.
A fork's first write keeps its plan, which the usual merge just tries.
