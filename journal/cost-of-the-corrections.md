# What the corrections of 0.6.0 cost

The main job's peak, in cycles a second: `hedgerow bench --seconds 10 --check-fraction 0.1`, on 16 cores of a machine whose other 16 were busy.
The two releases ran alternately, three times each, and no answer was wrong.

| store | 0.5.0 | 0.6.0 | of the medians |
| --- | --- | --- | --- |
| a folder, `--saturate 16` | 152, 155, 144 | 126, 134, 122 | 0.83 |
| three local nodes, `--saturate 48 --nodes 3 --cores 3` | 436, 400, 389 | 411, 371, 392 | 0.98, within the noise |

After the later corrections, which put a bar and a look for lost segments on the main path, the same was run on an idle machine of 32 cores. Only the rates of those runs were kept.

| store | 0.5.0 | 0.6.0 | of the medians |
| --- | --- | --- | --- |
| a folder | 133, 142, 121 | 108, 117, 99 | 0.81 |
| three local nodes | 289, 325, 286 | 346, 312, 295 | 1.08, within the noise |

A folder now [syncs twice for each commit](a-folder-without-sqlites-locks.md), which is the likely cause. It was not profiled.
Five local nodes at 33 cycles a second had a merge p99 of 41 ms, in one run of 15 s that compared every cell.
Errands and the stricter look for lost segments showed no cost, in four alternate runs of 8 s on 200,000 rows. The medians before and after were 116 and 115 in a folder, and 332 and 328 on three nodes, with no wrong answer.

The last corrections were timed at `85ac4630`, on an idle machine of 32 cores, with `--seconds 8 --rows 200000 --check-fraction 0.1`. The releases alternated, and no answer was wrong.

| store | 0.5.0 | 0.6.0 | of the medians |
| --- | --- | --- | --- |
| a folder, `--saturate 16` | 121, 125, 130 | 99, 105, 103 | 0.82 |
| five local nodes, `--saturate 24 --nodes 5 --cores 2` | 254, 309, 331 | 287, 289, 334 | 0.94, within the noise |

## More zones

A new cluster of seven or more machines [keeps more copies](bugs/three_machines_of_seven_lose_acknowledged_data.md) than it did. Each release made its default cluster, on one idle machine of 32 cores:
`hedgerow bench --seconds 8 --rows 200000 --check-fraction 0.1 --saturate 24 --nodes N --cores 2`. They ran alternately, three times each, and no answer was wrong.

| nodes | copies | 0.5.0 | 0.6.0 | of the medians | MB stored for a cycle |
| --- | --- | --- | --- | --- | --- |
| 5 | 3 | 260, 366, 358 | 362, 334, 357 | 1.00 | 1.3 |
| 7 | 4 | 330, 375, 381 | 293, 332, 338 | 0.88 | 1.8 |
| 9 | 5 | 340, 386, 380 | 300, 304, 287 | 0.79 | 2.3 |
| 15 | 8 | 321, 354, 372 | 226, 235, 231 | 0.65 | 3.7 |

0.5.0 kept three copies, and stored 1.3 MB, at every size. The nodes share one disk, so the table does not predict separate machines, which were not measured.

[Each bug's account](bugs) has its other costs.
