# Stale keys: a basis for each batch, and a check to search from

## The problem

A model that tested the store as a lab's data lead corrected 20 texts and reran a chain of three producers. The run succeeded, 30 values stayed wrong, and no command showed it.
`enrich` asked only whether a cell had a value.

## What is recorded

| option | verdict |
| --- | --- |
| A hash of the inputs beside each value | Not built. It is 8 to 16 bytes a cell, more than most values, and finding a stale one means hashing every input. |
| The addresses of the inputs, as runs | Not built. It needs no commit, but a batch of scattered rows stores an address for each cell and input. |
| **The inputs' names and a commit, in the segment's header** | Chosen. It is about 150 bytes a batch. |

The commit is the head on which the write was planned, not the one that was read. A result lands only if its inputs are the same at both, and the head is a parent of the write, so the collector keeps it.
Row columns need no commit at all: the segment's claims name the very row that was read. A function of `id` and `payload` alone records nothing, since keys leave with their payload.

Values move. A merge copies them to a twin's row, a correction carries them along, and a revert writes them anew. Following the revisions' links would not do: a merged cell links to our side and may hold theirs.
So a patch has a column with each value's **basis**, the address at which it was computed. Only patches of computed values have it.

- **An equal result** is stored as a copy of the revision with a new basis. The rules see no change, so there is one revision and the next producer stays fresh. A merge skips copies of what it has seen, so it had to learn to keep the later basis.
- **The later basis is not always the fresh one.** If two branches get one value from different inputs, the later may be that of the input that lost. At first that was accepted, as it costs one computation. A model that tested it showed that even a merged revert was then stale on the trunk and fresh on its branch.
  So the merge notes the other basis, and takes it if only that is fresh once all inputs are joined. Guessing which input will win would repeat the merge rules, and keeping every basis would grow without bound.
- **A value with no basis gains none from an equal one,** unless that brings a new revision. The first rule took the higher address, and none is 0. So an old branch could make a value stale that someone had since confirmed by hand.
- **Attaching the stale value by hand changes nothing** (law 4), so it stays stale.

## Finding them

| option | verdict |
| --- | --- |
| Compare each batch's commit with the head | Not built. 50 million rows are 49,000 batches, so it is a scan. |
| Judge every row whose input was ever revised | It grows with the history of corrections. It remains for a commit with no check behind it. |
| A note in each commit of when all was fresh | Not built. A run would end with an empty commit, and a run with nothing to do could not advance it. |
| **Checks in the metadata store** | Chosen. They are a cache: a search gives the same answer from any check, or from none. |

A search compares two trees, and reads the log entries of the segments that came since the check. So it grows with the merges since the last run or search, and not with those before.
The worker that ends a pass searches once more, so that nobody goes over the run's own segments again.
On a cluster any long search leaves a check, under any token: the node works it out from commits that never change, and a producer's checks take 64 KiB at most.
On a folder only a run does. When reads did, `show` with six producers took 16 s instead of 1.5 s beside a paused writer.

2,000 scattered rows were read at up to 2,000 different commits. None is opened if the index knows just one revision of the input from before the batch.

## Figures

`python benchmarks/stale_keys.py FOLDER --rows N --batch-size B`, on a folder, on two cores of a busy machine. 2,000 scattered values of the first producer are corrected. Each search is by a new process.

| rows, batch | the second producer's 2,000, s | the third's, s |
| --- | --- | --- |
| 1 million, 1,024 | 0.12 to 0.16 | 0.64 to 0.79 |
| 10 million, 1,024 | 0.20 to 0.22 | 1.04 to 1.43 |
| 10 million, 4,096 | 0.15 to 0.20 | 1.04 to 1.75 |
| 50 million, 4,096 | 0.30 to 0.37 | 1.47 to 1.84 |
| 10 million, 4,096, a second correction, timed in turn with the next | 0.19 (0.18 to 0.24) | 1.04 (0.83 to 1.17) |
| 50 million, likewise | 0.35 (0.31 to 0.37) | 1.60 (1.48 to 1.98) |

Five times the rows took 1.8 and 1.5 times as long, and up to 2.1 in the first, unpaired runs. The 2,000 rows then lie in more batches, about 1,850 against 1,370. 50 million rows in batches of 1,024 were not run.
At every size, a run that was killed in its third batch of 250 and run again gave `fn` 2,250 samples: the 2,000, and that batch twice. A search afterwards took 1 to 2 ms.

Against 0.6.0, in turn on a machine of 32 cores, with all other changes since included. These are medians and ranges.

| | 0.6.0 | now |
| --- | --- | --- |
| cycles a second, 3 nodes, saturated; 4 runs | 478 (285 to 541) | 461 (299 to 570) |
| `enrich` of 500,000 rows with a free `fn`, in memory, s; 8 runs | 5.95 (5.20 to 7.16) | 6.49 (5.26 to 7.52) |
| a run with nothing to do, ms | 0.37 (0.34 to 0.44) | 0.44 (0.36 to 0.48) |
| the same, after any other write, ms | 0.36 (0.34 to 0.45) | 1.09 (1.00 to 1.18) |

The aim was 5%. The first two rows are too noisy to show it: their medians are 3% and 9% worse, inside the old range. Timed inside a run, the last search takes 1.7% and recording 0.4%.
A run with nothing to do misses it, by one more request.

A second measurement, of 500,000 rows on an idle machine of 32 cores, in turn:

| | before | after |
| --- | --- | --- |
| `enrich`, s: the commit that added stale values, against its parent; 7 runs | 6.32 (5.33 to 6.52) | 6.22 (5.42 to 6.58) |
| `enrich`, s: 0.6.0 against all changes since; 6 runs | 5.55 (5.23 to 5.85) | 5.91 (5.71 to 6.51) |
| a run with nothing to do, ms, likewise | 0.37 (0.36 to 0.39) | 0.41 (0.35 to 0.50) |
| the same, after another producer's attach, ms | 0.48 (0.42 to 0.54) | 1.94 (1.70 to 2.35) |

So a full run is 6.5% slower than in 0.6.0, but stale values did not measurably add to it. What did was not found.

## What went wrong

- The first version learnt from a segment's header whether it was derived. A merge with a small cache then read 16% more objects, and a slow one in the simulator ran out of time. The log entry now has a flag.
- A revert seemed safe from the collector once it needed its whole commit. But a branch may revert another's commit if it did the same work itself, and the basis then lies on a branch that can be deleted. Such a revert keeps the reverted commit.
- Counting a batch's results assumed that its commit had only the producer's segments. A write that is dated later has one more, and the audit found that.
- The rank is `HEDGEROW_RANK`. Training libraries take `LOCAL_RANK` as the sign of a distributed job.

## Tests

In `tests/model/plain_staleness.py` a value spells out its inputs, so a scan says which are stale, whatever the merges did. The model test, the simulator and the fault test's orchards all use that trick.
The model test fails if a moving row drops the basis, if a revert does, or if the search skips values that were stored again.

## What is stale, case by case, as of 0.9.0

| case | result |
| --- | --- |
| A merge, a revert or a subset brings the value or the change. | It is stale. |
| An input is put back as it was, or a column is added, or only a column of `where` changes. | Nothing is stale. |
| The new result equals the old. | The value is fresh, and later producers have nothing to do. |
| An input key is detached. | The value is stale, and `skipped` until the input returns. |
| Two branches compute it again. | Different results are a `Conflict`. An equal one is fresh if either's inputs stand after the merge. |
| `fn` is also given one of the keys that it computes. | That key is no input. |
| The value was attached directly, came in a copy, or was computed before 0.7.0. | It is never stale. Detach it, and run `enrich`. |

## The basis and the checks, as of 0.9.0

A search starts from a **check**: an earlier commit along first parents, with the rows that were stale there. It judges those, and the rows of the segments that have revised something since (`engine/reading/suspects.py`).
A run, and any long search, leaves a new check in the metadata store, unless its rows take over 32 KiB. With no earlier check, as on an old pin or a subset's branch, all segments of values are listed once.
