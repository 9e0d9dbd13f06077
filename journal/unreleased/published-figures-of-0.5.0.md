# The published figures of 0.5.0

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

## On separate machines

Every figure on this page is of 0.5.0 or earlier. The machines are virtual, with eight cores and 32 GiB each, disks of about 300 MB/s, links of about 350 MB/s and a round trip of 1 to 3 ms. Their speed drifts by a third within an hour.
Fifteen machines had `--zones 3`, and so three copies. Their default of 15 zones and eight copies has not been measured. Smaller clusters had a zone for each machine. Three to five more machines run `hedgerow bench`. Some builds are from shortly before the release. No answer was wrong. The final scans compared 0.02 to 0.05% of the rows.

**Fifteen machines in three zones, 800 million samples:**

| options | runs | cycles/s | merge p99, ms | cycle p99, ms |
| --- | --- | --- | --- | --- |
| `--rate 1100 --seconds 30 --open-branches 4000` | 2 | 1,100 | 551–580 | 1,398–1,520 |
| `--saturate 1050 --seconds 15` | 3 | 1,154–1,301 | 597–658 | 1,356–1,662 |

Offered 1,300, it was overloaded. A cycle takes about 50 ms of server CPU, moves 1.7 MB and writes 1.4. Near the top rate, single merges take up to 2.5 s.

**With 10 million samples,** in runs of 10 to 22 s:

| machines | options | runs | cycles/s | merge p99, ms |
| --- | --- | --- | --- | --- |
| 15 | `--saturate 1050` | 2 | 1,470–1,619 | 490–596 |
| 15 | `--rate 600 --mix bad-day` | 1 | 550 | 1,515 |
| 15 | `--rate 33` | 1 | 33 | 115 |
| 15 | `--rate 900`, the leader killed, paused or slowed tenfold | 3 | 894–907 | 715–791 |
| 5 | `--saturate 342` | 2 | 671–683 | 251–307 |
| 3 | `--saturate 198` | 1 | 450 | 250 |

The leader's fault stopped merges for 0.2 to 0.6 s. The slowest call took about 2 s, or 8 when it was slowed. A lone cycle on three machines takes 90 to 180 ms.
Fifteen held 1,700 writes of 100 rows a second for ten minutes. Their merge p99 was 0.3 s, or 10 with the clients' late starts. They import clips of 128 KB at 1,010 MB/s (one run).

Under `--mix lab-day --rate 33` on five machines, a clean cycle's p99 is 0.5 s, against 0.2 alone. With the leader dead it is 0.5 to 1.2 s.

**How many machines.** Three carry 2,000 merges a minute 13 times over, and five also survive two failures and have been run beside audio and readers. So disk and memory set the number:
the copies of the data, and the index's memory. 800 million samples have been run only on 15.

## On one machine

Stores and clients share 32 virtual AMD EPYC cores. The method explains the terms, and the journal has every run.

### Cycles

```sh
hedgerow bench --nodes 3 --rows 10000000 --saturate 96 --processes 12 --seconds 10 --check-fraction 0.02
```

| changed options | runs | cycles/s | merge p99, ms | server CPU, ms | client CPU, ms | MB stored |
| --- | --- | --- | --- | --- | --- | --- |
| none | 6 | 660–738 | 73–93 | 22–25 | 3.3–3.6 | 1.2–1.3 |
| `--mix bad-day` | 3 | 494–547 | 200–235 | 35–38 | 4.0–4.5 | 1.2–1.3 |
| no `--nodes` (a folder) | 3 | 249–261 | 404–483 | | 34–37 | |

CPU and bytes are per cycle. No answer was wrong. A node took up to 3.1 GB of memory, 0.9 more than in 0.4.0.
In alternating runs, three nodes carried 1.4 times as much as 0.4.0, and 2.7 times the first version. A folder was 14% slower than 0.4.0.

### Other stores

`python -m benchmarks.peers --ids random`, once, on 10 million rows. A write is 10,000 samples.

| store | writes/s | scan, million rows/s | one id, ms | 1,000 ids, ms |
| --- | --- | --- | --- | --- |
| hedgerow, three nodes | 496 | 54 | 2.0 | 20 |
| hedgerow, folder | 117 | 51 | 0.83 | 22 |
| PostgreSQL | 26 | 1.4 | 0.24 | 19 |
| RocksDB | 22 | 3.0 | 0.03 | 5.6 |
| DuckDB | 14 | 62 | 1.1 | 175 |
| DoltLite | 1.7 | 0.8 | 0.04 | 15 |
| Lance | 1.6 | 21 | 1.8 | 150 |
| Delta Lake | 1.0 | 75 | 62 | 157 |
| Lance's MemWAL, which checks no ids | 572 | 24 | 2.0 | 189 |

### Repeated work

The remaining figures are single runs of builds shortly before the release, on three nodes unless stated. Ranges cover repeats. These come from `benchmarks/overlap.py`.

| case | times slower than fresh work |
| --- | --- |
| 256 workers replace values at once | 0.8 |
| 64 workers merge the same rows, or share one id | 3.2, 3.6 |
| Merging a batch that 1,000 abandoned branches hold (folder) | 1.3 |
| Writing, then merging, existing rows drawn from 3 million (folder) | 6.3, 13 |
| Other cycles' p99 while 32 workers rerun one job | 1.8–2.5, against an idle store |

### Audio, neighbours and long histories

Most are from `benchmarks/neighbours.py` and `history.py`, with two cores a node. † marks a busy machine.

| case | result |
| --- | --- |
| Stored by a rerun, or a corrected transcript † | 0.1%, 0.2% of the audio |
| Cycle p99 beside 8 uploads at 100 Mbit/s | 55 ms; 39 alone |
| The same beside 64 | 188 ms; 51 alone |
| Cycle p99 beside 32 training processes that stream clips | 87–105 ms; 34 alone |
| A scan beside 40 slow readers | 82% of its speed |
| Merging into a branch 500,000 writes behind, or 3 million † | 2.4 s, 24–25 s |
| 1,000 random rows from 500,000 writes † | 0.2 s of server CPU |
| Refilling an emptied node after 100,000 merges | 7.2–8.1 s |
| A first backup of that store | 24 s |
