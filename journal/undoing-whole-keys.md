# Undoing a whole key

**Problem.** Reverting a key of 2 million values took 6.6 s, where its merge took 0.03. Beside jobs on other keys it took 21 s, and held one for 7. That is 44 minutes at 800 million.

The code showed four costs. The revert hashed each value on three sides, to learn that nothing had changed. It stored 8 bytes of link for each. It then looked each cell up again, for the revert's reach.
And its plan rested on the count of all attaches, so any job spoiled it, and its reservation held them all.

## Options

Only the last was built. The others were rejected from the code.

| option | why not |
| --- | --- |
| A flag in the state of each undone segment | The removal has no address. Merges, history, reruns and `copy` all find removals by address, on any branch, and each would need a rule. |
| An entry in the log for each, all sharing one object | It would cost least. But the index's announcements, the caches and the collector go by an object's name. |
| Links that an entry implies | Every reader of links needs a rule. |
| **Ordinary removals, made without reading, with a page that counts** | It still puts an object for each 65,536 values, and reads each segment's words and header. |

So the data model is unchanged. Copies, backups, `gc`, `check`, diffs and reviews read the new page through `assemble`, and know nothing of it.

## Only that producer

The counts of a key's columns will not do as a premise: they miss a new key, and a value that arrives for a removed row. Rechecking at the planner loses the race on a busy trunk.
So a manifest's `counts` has a count of commits for each producer. Premises and reservations already compared counts, and needed no change.
A plan that format 5 kept would not raise it, so those are dropped as their packs are read.

## Each change's gain

In a folder of 2 million rows, on a busy machine, on the data that the work was tuned on.

| change | seconds before | after |
| --- | --- | --- |
| Erasing without reading, counting pages, and the reach from segments, together | 7, on the quiet machine | 0.13 |
| Joining segments by their words, with no array of addresses | 0.13 | 0.05 |
| Not asking the index for the rivals of a scattered key's removals | 1.26 | 0.28 |
| Taking the rest by groups of segments, after 1,000 rows were removed | 4.0 | 1.1 |
| Merging such a removal unread | 1.2 | 0.2 |

## Against the targets

`benchmarks/curating.py`, with another seed, in turn with 0.8.0 on a quiet machine. Medians of three, with the worst in brackets. Each merge is its process's first.

| seconds | 0.8.0, 2 million | 2 million | 20 million |
| --- | --- | --- | --- |
| Merge, then revert, in a cluster | 0.24, 8.4 | 0.078, 0.096 (0.097) | 0.050, 0.72 (0.85) |
| In a folder | 0.11, 7.1 | 0.029, 0.083 (0.11) | 0.016, 0.95 (1.1) |
| By the command line, in a cluster | 0.55, 8.6 | 0.43, 0.70 | 0.38, 1.3 |
| Merging a detach, in a cluster | 1.2 | 0.15 | 1.3 |
| The slowest job beside a revert, and a scattered detach, in a folder | 7.8, 1.8 | 0.13, 0.33 | 0.34, 0.47 (0.52) |
| The same in a cluster | | | 0.04, 0.05 (0.08) |

A revert within 10 times its merge is met at 2 million, and missed at 20: it is 14 times in a cluster and 59 in a folder, or 31 and 125 against a warm merge.
A merge in bulk costs by the leaf, and this by the segment: 35 to 50 ns a value, or half a minute at 800 million. Only a form with no object for each 65,536 values could close that.

## What the tests found

- The first version kept its expectations in a dictionary by version. Where a revert's branch was at the commit's parent, one overwrote the other. The test that switches `whole_commits` off caught it.
- 270 ordinary histories erased whole segments 185 times, but no revert joined several. `test_whole_keys_against_model.py` has histories that do, and fails unless each short cut is taken.
  `pytest -p whole_segments` holds every short cut to the long way, under any tests.
- One of 80 such histories disagreed with the model, under 0.8.0 too. The model took a branch that was deleted and made again for the same line, and so for a trunk that had been merged down. It now tells them apart.
- With the new premise dropped, the simulator finds a wrong commit at its first seed.

## In batches

The profile at 20 million rows was flat: 331 removals at about 3 ms each. In a folder, on two cores of a busy machine, medians of five in turn:

| change, by itself | seconds |
| --- | --- |
| None | 1.10 (1.03 to 1.13) |
| Sixteen groups share their reads of words and headers, and their look-ups of states | 0.88 (0.77 to 0.95) |
| Words and headers that are at hand are read in one native call | 1.04 (1.01 to 1.06) |
| The reach of the revert reads counting pages as stored, and makes no array. So does a merge of a removal. | 0.89 (0.77 to 0.90) |
| All three | 0.83 (0.71 to 0.88) |

On a quiet machine, with 20 million rows and five keys, three runs in turn. Each figure is a median of three, so the merges are warm.

| seconds | cluster, before | after | folder, before | after |
| --- | --- | --- | --- | --- |
| The merge | 0.012 to 0.023 | 0.014 to 0.018 | 0.007 to 0.011 | 0.008 to 0.012 |
| Its revert | 0.59 to 0.63 | 0.34 to 0.44 | 0.75 to 0.86 | 0.59 to 0.68 |
| A detach | 0.37 to 0.42 | 0.27 to 0.30 | 0.54 to 0.64 | 0.52 to 0.59 |
| Merging that | 1.06 to 1.11 | 0.92 to 1.27 | 1.04 to 2.11 | 1.17 to 1.77 |

So the target is still missed: a revert takes 24 to 28 times a warm merge in a cluster, and 55 to 85 in a folder. Merging a detach gained nothing. What is left is mostly to encode, store and log a removal for each 65,536 values.
