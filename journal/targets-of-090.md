# The targets of 0.9.0

Each target that was set for this release, with its last figure. A floor is the least that counted as done. Ratios are to 0.8.0, unless said.

## Cycles

From [13 machines](where-the-time-goes.md#the-release-on-13-machines-97f161de) and [one](the-main-job-in-090.md), which also has the first version: 2.6 times its rate, for 4.5 times less CPU.

| target | floor; aim | figure | verdict |
| --- | --- | --- | --- |
| Rate on 13 machines | 2; 2.6 | 1.80, 1.55, 1.81 | **Missed** |
| Less CPU, 13 local nodes | 2.2; 3 | 2.29 and 2.24 in the fair pairs, 2.04 by all medians | Floor borderline, aim missed |
| Less CPU, five nodes | 2; 2.5 | 2.05 in the one fair pair, 1.96 by all medians | Floor borderline, aim missed |
| Less CPU, 100 rows | 2.5; 4 | 5.1 to 5.7, but 2.3 to 2.6 against the figures from when the target was set | Met as measured |
| Sends on 31 nodes | 45; 25 | 27.0, 22.6, 23.7 | Met, the aim by the median |
| Bytes on the wire | Fewer | 1,700 kB against 1,740 to 1,780, and no fewer on one machine | **Missed** |
| A killed, paused or slowed leader or holder | Gap 1 s, p99 2 s | 0.6 s and 1.7 s at most | Met |
| Writes a second, over Lance's MemWAL | 2 | 0.75 to 0.9 | **Missed** |
| A lone cycle, the bad day, a folder | No slower | No slower at `067feaf9` | Met then, not timed again |
| The lab's day; attaches by address; stripes | | Not timed; not built; not built | **Missed** |

## Stops and recovery

| target | aim | figure | verdict |
| --- | --- | --- | --- |
| [The lab itself](the-lab-itself.md): 4,000 processes, with a machine lost | All right | All right, longest gap 0.19 s | Met |
| All restart, and a minority is empty | 15 s | 16 s idle, 20 and 37 s under load | **Missed,** from 84 s |
| A merge after 1,000 reverts | Twice none | 12 ms against 14 | Met |
| A whole cluster starts | 5 s | 4.2 to 4.9 s on busy cores, and 7 to 8.6 with no cached bytecode | Met with bytecode |
| A rolling restart beside `enrich` | 3 s | No stall | Met |
| [Three times the capacity](crowds-of-workers.md) | 80% lands | Not measured on the release | Not shown |
| Rate with a quarter of the index's memory | 70% | 26 to 47% | **Missed** |
| `check` of small objects | 10 times | 5 to 8 | **Missed** |
| A scan of ten-row writes, over large ones | 3 | 4.8 | **Missed** |
| `history` and `gc`, over ten times the merges | 1.5 | 2 to 4, and 1.7 | **Missed** |
| A soak | Two hours | From minute 60 to 90, at 12 small cycles a second, descriptors were about level, and fronts and keepers still grew by 1 MB a minute | Not shown |
| The tests' run | 15 minutes | 12 to 13 on a quiet machine, and 27 to 29 beside other work | Met when quiet |

## Audio

From [the benchmarks](../docs/reference/benchmarks.md#audio). An earlier comparison gave 2.47 and 0.27 for the first two rows, and 0.7 for 13 nodes.

| target | floor | figure | verdict |
| --- | --- | --- | --- |
| Shuffled reads | 2.5 | 1.95 | **Missed** |
| Servers' CPU a GB | 0.3 | 0.35 | **Missed** |
| Over SeaweedFS; over nginx | 3; 0.7 | 2.3; 0.75 | **Missed;** met |
| On 13 nodes; with one dead | 0.8 | About 1; 0.74, 0.93, 0.76 | Met; **missed** |
| `fn`'s idle time | 5% | 4.9% | Met |
| Imports into a folder, over Lance | 1 | 0.64 | **Missed** |
| Imports into five nodes | 1.3 | 1.11 | **Missed** |
| Cold reads, of the disk's rate | 70% | 65% | **Missed** |
| CPU a row on 8 million rows | 2 | See [what a clip costs](what-a-clip-costs.md) | Not timed on the release |

## Filters and undoing

| target | at most | figure | verdict |
| --- | --- | --- | --- |
| A subset of 200 rows, on 20 million over 2 | 2 | 1.7 to 2 | Met |
| A subset of 100 ids, in a long history | 2 | See [subsets by the index](subsets-by-the-index.md) | Not timed on the release |
| Reverting a key, over its merge | 10 | 24 to 28, and 55 to 85 in a folder; 0.4 to 0.7 s | **Missed** |
| The slowest job beside that | 1 s | 0.34 s | Met |
| The same filter one commit later | 2 | 2.0 to 5.7 | **Missed** |
| Counting one speaker, over DuckDB | 1 | 0.6 to 0.7 on 20 million rows, 2.1 to 2.6 on 2 | Met at the larger size |
| A scattered key's mean by language, likewise | 3 | 6.6 to 7.4 | **Missed** |
| 1,000 ids, beside PostgreSQL; a scan, beside Delta Lake | Beat both | 17 to 19 ms against 20; 45 million rows a second against 89 | Met; **missed** |

## The code, the manual and the check

| target | figure | verdict |
| --- | --- | --- |
| A README of 700 words, and a manual of 30,000 | About 610, and just under 30,000 | Met, partly by moving text to the journal and the scripts' page |
| [Modules joined, and the field's words](joining-modules.md) | 623 files from 869. Witness, twin and slot keep two meanings. | In part |
| [One policy for peers](one-score-for-peers.md), and one table of times | One score and one table. Five callers keep their own hedging. | In part |
| [Old cells](old-cells.md), circles of imports, [one question a request](one-question-a-request.md) | Done, but for two requests and the repairs of old merges | Nearly |
| No known loss or wrong answer | None is known. [The newest rules](breaking-the-newest-rules.md) had under half an hour each, which found seven. | In part |
| [The recorded check](recorded-check-of-090.md), and [old stores, examples and installs](checks-of-the-090-release.md) | No loss or wrong answer | Met |
| Every script of an earlier bug | 289 of 308 right at `f01673ac`. Of the rest, one was then mended, one is a known issue, and the others meet a ruling or gave no verdict. | Not run on the release |
