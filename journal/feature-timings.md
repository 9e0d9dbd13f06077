# Timing the other features

`python -m benchmarks.features [--nodes 3]`, one run each, on a shared 32-core AMD EPYC virtual machine (load average 10 to 30).
The sizes are a million rows, 10,000 merges, and 1,000 keys on 10,000 rows. The long history is at 9992777 and the rest at 0bdc34d.
The table for 10,000 rows and 1,000 commits is in this file at 200b950. It showed no gap that this one does not.

| ms | folder | cluster |
| --- | --- | --- |
| **Small calls** | | |
| import one row | 7.1 | 19.1 |
| attach one value | 6.2 | 17.9 |
| replace one value | 7.9 | 23.2 |
| replace one cell 500 times, each | 11.8 | 28.3 |
| create a branch | 0.9 | 6.9 |
| merge one row | 2.5 | 12.5 |
| list 200 refs | 3.5 | 28.7 |
| delete a branch | 0.9 | 7.2 |
| pin | 1.0 | 7.4 |
| snapshot and get | 1.6 | 4.2 |
| history | 2.2 | 9.7 |
| cli --help | 64 | 66 |
| cli branch create | 325 | 421 |
| cli get | 587 | 441 |
| restart, to first get | - | 3,674 |
| gc | 721 | 635 |
| check | 214 | 350 |
| **Large merges** | | |
| import | 322 | 919 |
| merge, clean | 3.5 | 11.9 |
| import again | 726 | 1,101 |
| merge, duplicate rows | 471 | 539 |
| cli merge, shuffled duplicates | 1,897 | 1,548 |
| attach | 671 | 1,297 |
| merge, clean values | 3.4 | 9.8 |
| merge, duplicate values | 83 | 87 |
| merge, all in conflict | 82 | 82 |
| replace | 1,801 | 1,852 |
| merge, all replaced | 796 | 898 |
| diff | 372 | 174 |
| digest | 46 | 41 |
| **Long history** | | |
| make the merges, 8 processes | 63,630 | 24,580 |
| merge from far behind | 52 | 9.2 |
| catch up from far behind | 96 | 73 |
| merge duplicates of them all | 880 | 615 |
| whole log | 578 | 142 |
| whole log, with merged commits | 822 | 671 |
| scan | 134 | 163 |
| cli log | 340 | 191 |
| cli whole log | 1,025 | 371 |
| cli get | 650 | 427 |
| gc | 1,164 | 2,993 |
| **1,000 keys** | | |
| attach | 792 | 1,197 |
| merge, clean | 4.9 | 14.0 |
| merge, duplicates | 1,154 | 907 |
| attach one more value | 6.7 | 16.9 |
| snapshot and get | 21 | 29 |
| scan | 41 | 66 |
| history | 109 | 95 |
| cli show | 389 | 217 |

**100,000 commits behind,** measured once with the same steps, on three one-core nodes at a load average of about 40. The merges
took 621 s to make. A merge from that far behind took 22 ms, catching up 1.0 s, merging duplicates of them all 3.4 s, a scan of
the 100,000 one-row segments 2.0 to 2.5 s, and a collection 5.7 s. [The log](read-path.md#a-long-log) took 1.6 s.

**Replacing was the first worst gap.** On an overloaded machine, replacing a million values took 30 s and merging them 22 s,
against 1.6 s to attach them. The merge rules built Python sets for each cell. They now work on one sorted array of
(cell, name), with a bit for each set that holds the name. For 65,536 cells, a replace fell from 1.91 to 0.15 s of CPU and
a merge from 1.95 to 0.10 s. Old and new agreed on 120 random batches under all six policies.

**Starting.** We took NumPy's and Arrow's code for the cost. But on 32 cores NumPy's linear algebra library also starts a spinning
thread for each, which came to 3 s of CPU. The package now loads both on first use, so that commands can turn those threads off.
The best of nine, in ms of wall time and of CPU:

| | before | after |
| --- | --- | --- |
| `import hedgerow` | 203, 3,323 | 25, 24 |
| the same, and its first use | 175, 3,362 | 151, 3,036 |
| `hedgerow --help` | 198, 3,389 | 48, 48 |
| `hedgerow log` on a folder | 285, 3,497 | 270 to 304, the same |

So a command that opens a store is no quicker on an idle machine. It loads Arrow and NumPy (55 ms), and for a folder the engine
(105 ms, spread over its modules). Turning down the garbage collector gained 3%. A program's own NumPy is not ours to set up.
Where pandas is installed, Arrow loads it at the first `pa.array`, which costs `get` and `attach` another 165 ms.

**`missing`** probed the index for every row. It now probes one row in 1,024, counts the gaps in the segments where that met any, and
stops there if they are all that the commit's counts say. For 1% in ten stretches of 10 million rows, a folder went from 37 to
18 ms. A quiet cluster takes 36 to 40 ms, against 47 in an earlier run, which is still 11% of a scan: it takes about ten exchanges
in turn. Gaps that are scattered still cost a probe for every row.

**Space** at fe55950, on a folder of 10 million rows with index and refs: rows took 1.51 times their Arrow size. A scattered value
took 47.3 bytes beyond its own, against a target of 40. At a million rows it took 15.6.

**Still slow.**

- Exports that write a file or a record for each clip do 10,000 to 14,000 a second (`benchmarks/commands.py`). Parquet does 53,000.
- A cluster's restart takes 3.7 s to its first answer.
- Replacing a million values takes 1.4 to 2.7 times as long as attaching them, and a replace that is repeated on one cell gets slower.
- Merging duplicates of 1,000 keys takes a second, because each key is compared by itself.
- One-row cycles on a folder reach 157 a second from eight processes.
