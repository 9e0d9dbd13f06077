# A subset has seen only what it holds

**Problem.** A training split needs a name for ever, with no copy of its audio. If it were a removal of the other rows, merging a branch made from it would delete them from the trunk.

So its commit masks every segment down to the chosen rows, and clears *seen* wherever it holds less than all. Its tree is built afresh, which spares `Version.apply` a way to take flags back.
Its parent is its source, so the collector keeps the segments. It names no forks, or merging it would mark its source's branch as merged.

**What the model found.** We first gave a segment that was left out the state 0, as if it had never existed. Then a rival of a chosen row merged in with no conflict, and the id was there twice:
the source's state for that rival had been the only record of the contest. Keeping the flag is not enough either, since a segment that is seen gets no shadow from its later rivals.
So all that a subset does not hold whole counts as contested. That only makes merging the rest into it slower.

The same histories found a fault that needs no subset: the kept plan of one write lost a widened type if the write only replaced values.

No state can say that a target has seen a part of a segment, so [it notes the commit](bugs/subset_merged_again_counts_again.md).

## The past of what it left out

Since format 5 [a subset keeps removals](subsets-keep-removals.md), so this is for rejected rows and older subsets. A branch of a subset asks the subset's source about a cell for which it has nothing. [A write starts from that past](bugs/branch_of_a_subset_lacks_the_past_of_rows_left_out.md), and a merge that goes against it is refused.

Only the row's own cell is taken from there. We copied its keys too, but [a revert](bugs/revert_on_a_subsets_branch_detaches_the_trunks_values.md) and [a detach](bugs/restore_on_a_subsets_branch_brings_back_detached_values.md) each know only the branch's cells, and both went wrong.
So a restore that would lack keys is refused, and keys cross branches by merges alone.

## Packs

A random half of 800 million rows is over 100 MB of masks, and as much again for each producer. A reader loads a whole pack for one mask.

| option | drawback |
| --- | --- |
| One pack | Every reader loads all of it. |
| A chain of commits, each with part of the tree | Hundreds of commits in the log, which can be pinned and mean nothing. |
| Packs of 1 MB with no commit, which the subset's commit lists (chosen) | The mark follows one more field. Each needs an op record, by which sweeps and backups already know packs. |

A random half of 100 million rows with one producer made 30 packs, of 17 MB in all and 641 kB at most, in 5.7 s and 205 MB of memory.

## Columns

A subset keeps a column that none of its rows has, where a removal would free it. Splits of one pin then have one schema, and a subset has the digest of the filtered scan.

## What is slow

Reads treat a mask as ranges, and a random half has ranges of two rows. Such a subset scans several times slower than its source, and slower than the same filter on the source.
Reading each masked stretch whole and then filtering it, as filtered scans do, should close that.
