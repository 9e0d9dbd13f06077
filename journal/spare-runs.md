# Spare copies of the index's small runs

**Problem.** From seven machines, the three holders of a share are a minority. If they all failed, the share was [computed again](swamped-holders.md) with a read of every write's object. That took 65 s for 119,000 writes of one row, where the manual says about 10. The whole index was 2 MB.

| option | verdict |
| --- | --- |
| Read faster | Not built. Four cores did 2,300 writes a second, and the time would still grow with the writes. |
| Claims in the log's entries, or runs as objects | Not built. Either is a new format, and the first helps no write that is stored already. |
| More holders | Not built. Every write calls each, and each needs the memory. |
| **Voters keep idle copies of the runs with under 16 KiB for each write** | Below. |

A store that serves has a voter left, and a run is a fact about the log, which a shard tests before it uses it. So nothing new must be trusted. A keeper asks one holder of each share for its files every few seconds, and tells them apart by their random seeds, so a rebuilt index replaces its spares. A spare goes only once a holder has got as far, or emptied holders would take the spares with them.

**Measured** in the same story as before: five nodes grow to seven under 40 clients, all are killed, and one share's holders come back empty. All share four cores, on which they take about 17 s to start. One run each:

| writes | serves again, without spares | with them |
| --- | --- | --- |
| 12,700 | | 26 s, beside other work |
| 119,000 | 65 s | 23 s |

The move then ended after 356 s. `check` found all 250,270 objects whole, in their million copies, once it [ran on one front only](bugs/one_check_runs_on_every_front.md). A million objects were not tried.

With three holders of seven machines killed, `benchmarks/index_shares.py` paused for 7.5 s at 2.5 million rows, and 12.1 s at 25 million.

**Cost.** Up to 2 GiB on each voter, which it gives back if its disk gets short, and a call every 3 s. It copies for a tenth of the time at most. Writes and reads do nothing more.

**Left.** The writes of the [last 10 s](bugs/a_restart_reads_every_recent_small_write_again.md) are still read, as are those of over about 1,000 rows, whose time goes by their rows. A share that is lost before an upgraded cluster has made its spares is computed as before. So is one whose files every voter has lost too, which no promise covers. The expected failure that wiped all three of three machines was therefore replaced by a test that wipes three of seven.
