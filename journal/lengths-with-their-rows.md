# Lengths with their rows

**Problem.** `import/duration` came in a commit after its rows. Once every clip had it, a model that tested the importer found three faults:

- The revert of an import's last commit undid only lengths. A correction stayed, with no length.
- After the revert of a job's merge, its corrected rerun got no lengths, since the revert had removed those very values.
- `Batches` refused every snapshot in which only some rows had the key, as most pins of 0.6.0 with two corpora do.

## One commit

| option | result |
| --- | --- |
| Write on a scratch branch, and merge | Not built. A merge suppresses what a write refuses, it would get past a protected branch, and a kill leaves the branch behind. |
| Attach before the rows | Impossible: a key needs its row. |
| Make the length a column | Not built. Every row of 0.6.0 would differ from its rerun. |
| The request carries the keys, and one draft joins both (chosen) | `engine/drafting/measures.py`, in the place of the importer's queue of keys and its retries. |

A revert leaves the importer's values of audio that its commit brought. They follow from that audio, so they are right whenever it returns, and a rerun restores nothing.
The first draft left them only where the row left too. In 2 of 40 random histories a merge had brought a hidden value, and its revert on the other branch took a length that showed.
The second left every value of the producer `import`, so a length that someone had replaced by hand, or any other key under that name, came back with the rerun. The third left any first `duration` or `time_columns`, and so one that someone had attached, which broke law 6.
Now only a value that the importer stored together with its row stays. It is part of that audio, like the payload's bytes, which a corrected row also brings back with no restore.
`tests/corpus/test_lengths_against_model.py` holds the store to the audit's model with the length as the payload, and the laws' witness attaches `import/duration` as it does any key.

| why not revert it as any key | by reading |
| --- | --- |
| The corrected rerun is made on a new, empty branch, after the revert | Its merge is a `Conflict`, since a removal would take the very value that it wrote later. But a revert must not stop a corrected rerun. |
| It is made first, and the old merge is then reverted to make room | Its rows arrive with every length suppressed, and a filter on the length drops them. |

One trace remains: a row that Python imports under the same id, with the very same audio, shows the length that was measured for it.

A revert by 0.6.0 did take lengths. A plain import's new row now restores them, and its merge needs no right to replace for that. `enrich` could restore them there anyway.
0.6.0 attached its lengths in a commit of their own. [They are told by its op id](bugs/revert_takes_the_lengths_that_060_attached.md).

The cost: a commit's `added` counts lengths as well as rows, as a merge's does. The report leaves them out.
6,000 clips of 54 KB took 3.8 and 3.2 s against 0.6.0's 5.0 and 3.2, and their rerun 2.8 and 3.1 s against 2.9 and 2.4, on three busy cores.

## A row with no length

| option | result |
| --- | --- |
| Trust its `duration`, as 0.6.0 did | After a new payload from Python, a batch of 20 s held 30 s. |
| Refuse it | Broke released programs on mixed pins. |
| Measure its payload while planning | Not built. It reads all the audio, and would change the order of runs that resume. |
| Refuse it only if an earlier payload had the key and the same `duration` (chosen) | A row's revision lists its earlier payloads, so this costs one request for each window that has such rows. |

A copy has no earlier payloads, so every clip with no length is also [measured as its batch is read](what-a-copy-cannot-know.md).
