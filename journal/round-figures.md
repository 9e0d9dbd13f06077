# 0.4.0 against 0.3.0

A record of every run, in the order made. 0.3.0 is `f916012`. The ranges and the other targets are in that release's
`docs/reference/benchmarks.md`, at `805654d`.

## On one machine

Each benchmark had a fresh virtual machine of 32 AMD EPYC cores and 125 GiB, with etcd 3.4.23. Old and new ran alternately, with no warm-up run.

### The main job, at `d24fd89`

```sh
hedgerow bench --nodes 3 --rows 10000000 --saturate 96 --processes 12 --seconds 12 --check-fraction 0.05
```

The bad day adds `--mix bad-day --grace-seconds 30`. 0.3.0 has no such mix, so `src/hedgerow/bench/` and `src/hedgerow/cli/bench.py`
were copied into it from `d24fd89`, for both mixes. No run gave a wrong answer.

| | 0.3.0 | `d24fd89` | ratio in each pair | target |
| --- | --- | --- | --- | --- |
| default mix, cycles/s | 180.8, 234.3, 315.8 | 297.2, 459.1, 432.1 | 1.64, 1.96, 1.37 | no slower: met |
| merge p99, ms | 238, 241, 148 | 195, 216, 141 | | |
| server CPU, ms | 73.9, 55.9, 52.4 | 33.8, 28.0, 29.1 | 0.46, 0.50, 0.56 | 0.25: missed |
| client CPU, ms | 4.2, 3.4, 3.3 | 4.1, 3.5, 3.6 | 0.98, 1.03, 1.09 | 2: met |
| stored, kB | 2,322, 2,500, 2,457 | 1,371, 1,486, 1,618 | 0.59, 0.59, 0.66 | 1,300 kB: missed |
| bad day, cycles/s | 111.0, 112.8, 112.8 | 327.0, 315.9, 318.2 | 2.95, 2.80, 2.82 | half the default mix: met |
| merge p99, ms | 2,508, 2,508, 2,528 | 384, 409, 423 | | 1 s: met |
| server CPU, ms | 137.0, 138.6, 168.5 | 40.4, 43.7, 42.6 | 0.29, 0.32, 0.25 | |
| client CPU, ms | 4.9, 4.5, 5.1 | 4.2, 4.5, 4.4 | | |
| stored, kB | 3,217, 3,533, 3,674 | 1,230, 1,442, 1,452 | | |
| seconds that the cores waited for the host, over both mixes | 328, 267, 80 | 182, 53, 48 | | |

The host was busy, and 0.3.0 waited longer in every pair. The default mix's rates follow that wait, so its first two ratios flatter
the new code. The third pair is the fairest: 1.4 times the rate, for 0.56 of the server CPU.

These ran on `d24fd89` alone, on a quiet host:

| changed options | cycles/s | merge p99, ms | server CPU, ms | client CPU, ms | stored, kB |
| --- | --- | --- | --- | --- | --- |
| `--ids paths` | 418.1, 449.5, 424.5 | 111, 88, 104 | 36.3, 28.0, 29.8 | 3.8, 3.5, 3.8 | 1,254, 1,256, 1,261 |
| `--batch-rows 100 --rows 1000000 --saturate 400` | 1,120, 1,146, 1,134 | 273, 262, 254 | 13.2, 13.1, 13.0 | 3.8, 3.7, 3.7 | 24, 26, 24 |

The small writes miss 5,000 a second by far. 0.3.0 was not run beside them, so this says neither that they gained nor that they lost.

### A folder, at `0b39a5a`

Cycles are the command above without `--nodes`, for 10 s, each release with its own driver. An import is a whole process, into a new folder,
of the 8 kB clips that `benchmarks/commands.py` makes, in the page cache.

| | 0.3.0 | `0b39a5a` | ratio of medians | target |
| --- | --- | --- | --- | --- |
| cycles/s | 113.4, 107.6, 104.4 | 260.4, 262.5, 253.8 | 2.42 | 2.5: missed |
| merge p99, ms | 1,282, 1,257, 1,508 | 458, 520, 477 | 0.37 | |
| CPU a cycle, ms | 33.1, 35.5, 35.5 | 33.2, 32.7, 34.7 | 0.94 | |
| import of 10,000 clips, s | 1.55, 1.00, 0.97 | 1.24, 1.41, 1.28 | 1.28 | no slower: missed |
| import of 100,000 clips, s | 5.45, 4.17, 4.42 | 4.02, 4.06, 4.27 | 0.92 | no slower: met |

The import takes about 0.27 s more user CPU at both sizes, which suggests a fixed cost. It was not profiled.

### Overlap

Multiples of the cost without overlap, from `benchmarks/overlap.py`. Of these, only `replace=64` was run on 0.3.0, and not alternately: 61, 47 and 65.

| row | at `132e542` | at `a48cc89` |
| --- | --- | --- |
| `replace` | 64: 0.7, 0.9, 0.9 | 256: 0.9, 0.9, 1.1 |
| `shared-id` | 16: 4.5, 3.1, 3.5 | 64: 4.0, 6.0, 3.2 |
| `same-rows` | 16: 2.6, 2.7, 2.8 | 64: 2.3, 1.7, 1.9 |
| `crowd` | | 1,000: replace 1.3, 1.4, 1.3; shared-id 0.5, 0.5, 0.8; same-rows 0.5, 0.5, 0.6 |
| `big-merge` | 1M: cut off, 1.1, 1.1; alone 1.22, 1.18 s | 5M: 1.1, 1.2, 1.1; alone 6.2, 8.1, 5.9 s; slowest small merge 0.43, 0.32, 0.24 s |
| `converge` | 400: import 2.7, attach 1.9. 4,000: import 2.3 (32.3 s), attach 1.5 (11.5 s), a node's peak 3.17 GB | |
| `storm`, cycle p99 against quiet | 32: 77 (2.91 s) | 8: 6.4, 6.4, 3.8 |
| the same, against fresh workers | 32: 15.8 | 8: 2.5, 3.2, 2.5 |
| `abandoned` | 100: get 1.2, 0.8, 1.1; attach 0.9, 1.0, 0.8; merge 1.0, 1.0, 0.8 | 1,000: get 0.9, 1.2, 0.8; attach 1.0, 1.4, 1.0; merge 1.0, 1.2, 1.0 |
| `reruns` | 30: 1.5, 0.8, 1.2 | 300: 1.2, 1.2, 1.0 |
| `long-past` | 100: bytes 2.1, 2.1, 2.1; time 1.1, 1.1, 0.9 | 400: bytes 2.2, 2.2, 2.1; time 1.1, 1.3, 1.1 |
| `recut` | 30M: write 9.8 (122 ms), merge 30.9 (112 ms) | 3M: write 5.2, 5.3, 7.9; merge 24, 17, 21 |
| `old-duplicates` | 1,000: 0.8, 1.0, 0.9 | |
| `changed-keys` | 100: 1.4, 1.7, 1.3 | 400: 1.2, 1.3, 1.0 |
| `wide` | 1,000: 1.0, 1.1, 1.0. 10,000: 1.1, 1.0, 1.0 | |
| `clips` | 100 and 1,000: 1 kB in all six runs | |
| `forced-deletes` | 10: gc 1.3, disk 1.5. At `d24fd89`, 30: gc 1.1, disk 1.2 | |

- The host was busy in the first run at `132e542`, which has the only `converge`, and the `big-merge` that was cut off by a limit of 50 s on its group of rows.
- `recut` reads a page of every old segment to compare.
- `storm` gets much worse from 8 workers to 32. That is one run, and it was not profiled.
- `forced-deletes` ended above its first half at both sizes. Twelve collections do not show whether it levels off.

### Reads, at `d24fd89`

`python -m benchmarks.read_targets --rounds 1 --keep DIR`, with PostgreSQL 15, pylance 15 and deltalake 1.8. The first run also loaded the data. 0.3.0 was not run.

| read, ms | folder | three nodes | peer |
| --- | --- | --- | --- |
| scan | 228, 201, 196 | 205, 197, 196 | Delta 118, 98, 100; Lance 509, 447, 461 |
| first scan | 286, 255, 234 | 229, 208, 212 | Delta 196, 186, 180; Lance 583, 543, 658 |
| one id | 1.05, 0.92, 0.82 | 2.36, 1.78, 1.57 | Lance 1.81, 1.67, 1.82 |
| 1,000 ids | 22.7, 22.4, 19.5 | 22.7, 22.6, 14.9 | PostgreSQL 36.1, 33.3, 23.8 |

| read | multiple of the plain case |
| --- | --- |
| scan of 10,000 tiny writes | 4.58, 3.12, 3.39; first 6.29, 3.14, 2.68 |
| their diff | 11.5, 11.1, 11.1; first 20.0, 12.9, 10.5 |
| shuffle beside a wide key | 1.25, 1.19, 0.94 |
| shuffle beside 10,000 keys | 1.19, 1.23, 0.89 |
| one key of 1,000 | 1.17, 1.34, 1.25 |

### Runs not made

- `old-duplicates=10000` and `crowd=250` were cut off three times by limits of 60 and 50 s on their groups of rows.
- The baseline, `2b7351b`, was not timed.
- `python -m benchmarks.peers` was not run, so there is no figure here for the writes of RocksDB, DuckDB or MemWAL.

## Made afterwards, at `e7e0302`

Writes of 100 rows, alternating on a quiet machine (`--nodes 3 --batch-rows 100 --rows 1000000 --saturate 400 --processes 12 --seconds 8`):

| | 0.3.0 | `e7e0302` |
| --- | --- | --- |
| cycles a second | 803, 924, 946 | 848, 1,022, 1,067 |
| merge p99, ms | 214, 185, 183 | 354, 309, 300 |
| cycle p99, ms | 704, 620, 631 | 705, 628, 593 |
| server CPU a cycle, ms | 21.7, 19.6, 19.4 | 14.2, 13.0, 12.6 |
| client CPU a cycle, ms | 3.2, 3.1, 3.2 | 4.1, 3.9, 3.9 |

The rate is a tenth higher, but at saturation the merge's p99 is 1.65 times as long, and the client takes a quarter more CPU. We did not profile either.

On a busy machine, three runs each: `old-duplicates=10000` gave 0.5, 0.8 and 0.4 times. `crowd=250` gave 0.8 to 1.0 for replaces, 1.4, 1.0 and 1.8 for a shared id, and 0.7 to 0.9 for the same rows.

## The targets for overlap and reads

The most that each multiple above was meant to be.

| target | met | missed |
| --- | --- | --- |
| 1.5 | `big-merge`, `old-duplicates`, `wide`, shuffles | `crowd`, once at 250 |
| 2 | `abandoned`, `changed-keys`, one key of 1,000 | `storm` |
| 3 | `replace`, `same-rows`, `converge` | `shared-id`, `recut`, scans and diffs of tiny writes |
| 4 | `long-past`'s bytes | |
| others | `long-past` in linear time; `clips` storing no audio; small merges within 1 s beside `big-merge`; 1,000 ids level with PostgreSQL | `big-merge` alone in 5 s; scans at 1.5 times Delta's speed (nodes: level); one id in a folder at 5 times Lance's speed; 5,000 small writes a second |

`reruns` was within noise of its target of 1. That `forced-deletes` stays level was not shown.
