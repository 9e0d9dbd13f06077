# A subset costs what it selects

**Problem.** A subset read the claims of every segment of values, in one front: 7 s for 200 rows of 20 million, and 20 s for 100 ids after 120,000 merges. A filter that named ids was also tested on every row.

## Options

| option | verdict |
| --- | --- |
| Hold all segments of values whole, and hide values by their rows | Not built. A merge into the subset's branch skips what is held, so it would need a rule for values that are held and hidden. It also sets a state for each segment. |
| Ask the index where the chosen rows' values lie | Kept for up to a 32nd of the rows. The commit comes out the same as before, so there is no new form and no new rule. |
| The same for any size | Not built. A scattered value costs a match of 24 bytes, where reading its segment's words costs 3. |

All that a subset leaves out is still marked as contested, but now by arrays, a leaf of 4,096 segments at a time. Its removals are found among the contested segments alone.
So a small subset still opens every leaf. One shared leaf could stand for them all, but the search for removals would then need a list of its own.

`benchmarks/curating.py` ran in turn with 0.8.0 on a quiet machine, before filters could skip segments. Medians of three, with the worst in brackets:

| seconds, at 2 and 20 million rows | 0.8.0 | now |
| --- | --- | --- |
| 200 rows by a new filter, in a cluster | 2.7, 25 | 0.26, 0.59 (0.63) |
| In a folder, as its process's first call | 2.1, 17 | 0.35, 0.91 (1.8) |
| Once the filter is answered, in a cluster | 2.6, 23 | 0.051, 0.10 (0.12) |
| In a folder | 1.6, 15 | 0.063 (0.18), 0.095 (0.15) |
| By the command line, in a cluster | 3.2, not run | 0.55, 0.76 (0.94) |
| 100 ids after 12,000 and 120,000 merges, in a cluster | 7.5, not run | 0.058, 0.088 (0.11) |

## Dividing a large one

| who asks the others | verdict |
| --- | --- |
| The client, as for a count | It does not know which commit the pin will take, and a trunk never rests. |
| The front, of keepers or homes | Keepers serve no calls, and homes have no index, and run the merge queues. |
| The front, of other fronts, with the caller's token | Kept. |

The front goes through the parts as it would alone, and takes each from the board if it is there. Its requests only prompt others to get ahead, and no reply is used. So there is no protocol to get wrong: a helper that stalls costs the 5 s of its claim.
Each helper must first build the set of chosen rows, which is not divided. It does that before it takes a turn, since the filter's parts need turns too.

For 90% of 2.5 million rows on three nodes, the busiest front did 41 to 53% of the fronts' work, on a busy machine. For 90% of 20 million, the cluster took 4.9 s and a folder 6.8.
The gain of dividing was not timed by itself.
