# One machine's figures of 0.7.0

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Stores and clients shared one idle machine of 32 cores (virtual, AMD EPYC), a fresh one for each of the two comparisons. "0.7.0" is `8740eef2`, from shortly before the release.
The two commits ran in turn, the older first, three times each. Cells list every run in order. Every `hedgerow bench` ended with "no wrong answer", and every server figure covers all the nodes.

Below, `B` is `hedgerow bench --seconds 8 --check-fraction 0.01`.

## Against 0.6.0

0.6.0 is `5c784d46` with 0.7.0's `src/hedgerow/bench/` and `src/hedgerow/cli/bench.py` copied over it, so that both have the same driver.
Both were built with `scripts/install && .venv/bin/python -m compileall -q src`, and 0.6.0 also with `scripts/get-etcd`.

| Load | Command |
| --- | --- |
| 3 nodes | `B --nodes 3 --cores 6 --saturate 192 --lean --processes 6` |
| 100 rows | `B --nodes 3 --cores 6 --saturate 768 --lean --processes 6 --batch-rows 100 --rows 200000` |
| 13 nodes | `B --nodes 13 --cores 2 --saturate 384 --lean --processes 6` |
| Bad day | `B --nodes 3 --cores 6 --saturate 96 --processes 12 --mix bad-day` |
| One worker | `B --nodes 3 --cores 6 --saturate 1 --processes 1 --seconds 4` |
| Folder | `B --saturate 96 --processes 12 --seconds 5` |

| Load | Release | Cycles/s | Server CPU, ms a cycle | Client CPU, ms a cycle | Merge p99, ms | Cycle p99, ms | Written, kB a cycle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 0.6.0 | 585.9, 870.6, 930.5 | 28.7, 23.0, 20.7 | 2.2, 1.9, 1.7 | 208, 116, 115 | 562, 362, 355 | 1260, 1278, 1264 |
| | 0.7.0 | 1013.4, 1054.0, 992.4 | 18.3, 16.3, 16.1 | 1.8, 1.6, 1.6 | 114, 155, 257 | 306, 398, 602 | 1344, 1309, 1346 |
| 100 rows | 0.6.0 | 2475.5, 2884.4, 2932.1 | 7.8, 7.2, 6.9 | 1.1, 1.0, 1.0 | 238, 199, 207 | 516, 440, 464 | 43, 45, 43 |
| | 0.7.0 | 3767.9, 3881.5, 3956.2 | 5.1, 5.1, 4.9 | 0.9, 0.9, 0.9 | 157, 156, 150 | 332, 330, 328 | 33, 35, 35 |
| 13 nodes | 0.6.0 | 395.6, 422.9, 424.1 | 58.9, 43.0, 37.2 | 3.1, 3.1, 2.5 | 546, 4769, 1379 | 1502, 5692, 5213 | 3168, 3400, 3373 |
| | 0.7.0 | 928.5, 965.0, 990.8 | 23.6, 23.5, 21.9 | 1.9, 1.8, 1.8 | 352, 346, 319 | 710, 719, 696 | 1021, 1066, 1084 |
| Bad day | 0.6.0 | 421.9, 460.6, 520.4 | 43.4, 40.2, 36.0 | 5.1, 4.6, 4.4 | 292, 272, 245 | 809, 737, 635 | 1298, 1248, 1280 |
| | 0.7.0 | 562.8, 601.5, 600.0 | 33.3, 30.5, 29.9 | 4.9, 4.5, 4.6 | 244, 219, 226 | 648, 603, 595 | 1328, 1291, 1333 |
| One worker | 0.6.0 | 37.8, 46.8, 49.5 | 33.2, 25.7, 24.6 | 3.0, 2.3, 2.1 | 17, 23, 18 | 48, 47, 41 | 1092, 1173, 1164 |
| | 0.7.0 | 42.5, 45.2, 48.2 | 28.4, 25.9, 24.5 | 2.5, 2.3, 2.2 | 22, 21, 24 | 52, 44, 45 | 1026, 1220, 1166 |
| Folder | 0.6.0 | 163.4, 175.0, 165.8 | | 43.3, 43.6, 43.8 | 732, 590, 652 | 1198, 1023, 1259 | |
| | 0.7.0 | 219.4, 221.6, 234.8 | | 36.4, 37.1, 34.1 | 537, 421, 359 | 952, 764, 751 | |

0.7.0's median over 0.6.0's:

| Load | Cycles/s | Server CPU | Merge p99 |
| --- | --- | --- | --- |
| 3 nodes | 1.16 | 0.71 | 1.34 |
| 100 rows | 1.35 | 0.71 | 0.75 |
| 13 nodes | 2.28 | 0.55 | 0.25 |
| Bad day | 1.30 | 0.76 | 0.83 |
| One worker | 0.97 | 1.01 | 1.22 |
| Folder | 1.34 | 0.83 (the client's) | 0.65 |

- 0.6.0's first round was disturbed: its cores waited 54 s in all for the host's, against 2 to 5 s in the other rounds. It is the slowest under every load.
- On 3 nodes, every run of 0.7.0 carried more than any of 0.6.0, but the medians differ by less than 0.6.0's range. The merge p99 was worse, and up to 257 ms.
- One worker gained nothing.
- The targets for server CPU were missed: 16.3 ms against 9 on 3 nodes, 5.1 against 2.1 for 100 rows, and 23.5 against 12 on 13 nodes.
- The folder is below the 249 to 261 cycles/s [of 0.5.0](../one-machine-figures-of-0.5.0.md). Those were longer runs on another day; the two were not run in turn.

## Against the baseline

The baseline is `2b7351b`, with its own driver, built with:

```sh
touch README.md && sed -i '/corpus._files/d' pyproject.toml
python3 -m venv .venv && .venv/bin/pip install -q -e .
scripts/get-etcd  # copied from 0.7.0
```

The command is `B --nodes 3 --cores 6 --saturate 96 --processes 12`.

| Version | Cycles/s | Server CPU, ms a cycle | Client CPU, ms a cycle | Merge p99, ms | Cycle p99, ms | Written, kB a cycle |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline | 239.5, 269.2, 232.8 | 83.4, 71.9, 74.1 | 4.2, 3.8, 3.9 | 239, 331, 328 | 715, 819, 739 | 3171, 3552, 3145 |
| 0.7.0 | 712.0, 793.8, 737.6 | 21.1, 18.1, 19.2 | 4.4, 4.1, 4.3 | 93, 73, 87 | 257, 212, 238 | 1299, 1325, 1368 |
| Ratio of medians | 3.08 | 0.26 | 1.10 | 0.27 | 0.32 | 0.42 |

## Other stores

`python -m benchmarks.peers --ids random --seconds 5`, once, on 10 million rows.

| Store | Writes/s | p99, ms | Writers: writes/s | Scan, million rows/s | One id, ms | 1,000 ids, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Lance | 1.7 | 912 | 1: 1.7, 8: 1.6 | 20.6 | 1.66 | 159.2 |
| Delta Lake | 1.4 | 2919 | 1: 1.4, 4: 1.2 | 90.6 | 57.55 | 173.1 |
| DoltLite | 1.6 | 968 | 1: 1.6, 4: 1.0 | 0.8 | 0.04 | 15.8 |
| PostgreSQL | 31.4 | 1397 | 16: 31.4, 28: 13.4 | 1.8 | 0.24 | 22.0 |
| DuckDB | 16.1 | 1264 | 1: 11.6, 8: 16.1 | 60.0 | 1.18 | 163.1 |
| RocksDB | 21.4 | 93 | 1: 21.4 | 3.1 | 0.02 | 6.2 |
| Lance's MemWAL, which checks no ids | 666.0 | 49 | 4: 211.7, 16: 666.0 | 26.1 | 1.44 | 175.8 |
| hedgerow, three nodes | 576.2 | 125 | 16: 326.6, 48: 576.2 | 67.6 | 1.60 | 14.9 |
| hedgerow, folder | 93.4 | 484 | 4: 86.0, 16: 93.4 | 47.1 | 0.89 | 17.0 |

The folder's last published figure was 117 writes/s, also from one run. The cause of the difference was not sought.

## A lab's day

`B --nodes 5 --cores 3 --mix lab-day --rate 33 --seconds 15 --processes 8`, once, held 33.0 cycles/s, with a merge p99 of 68 ms and a cycle p99 of 137 ms.
The servers spent 190.1 ms of CPU for each cycle, the neighbours' work included.

| Clean cycle, ms | p50 | p99 | Max |
| --- | --- | --- | --- |
| Quiet | 28.1 | 43.3 | 51.2 |
| Busy | 57.5 | 111.8 | 146.0 |

## Left out

No run failed. A run of 100-row writes for 300 s was left out for lack of time. So these are short runs on young stores: long runs cost more a cycle, since they also archive op ids.
