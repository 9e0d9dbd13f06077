# Stalls when three nodes share one disk

At its peak on one machine, release 0.1.0 (`200b950`) answered no merge for seconds at a time. The cause was the index: it
wrote a merged run through a mapping and synced it once, so hundreds of megabytes reached the disk together, and
every fsync waited behind them. The pacing of `64e3b11` ([the index's layout](index-layout.md#stalls)) had already cured that,
so nothing was changed here. **Slow spells remain**, and their cause is not known.

The machine is virtual, with 32 EPYC cores and one disk: ext4 without a journal, mounted with `discard`. Its host has other
tenants. Each table is three alternating runs on one such machine, and no run gave a wrong answer.

```sh
hedgerow bench --nodes 3 --rows 10000000 --saturate 96 --processes 12 --seconds 20
```

| | cycles a second | merge p99, ms | cycle p99, s | longest gap, s |
| --- | --- | --- | --- | --- |
| 0.1.0 | 182, 218, 246 | 444, 371, 383 | 6.2, 3.0, 1.2 | 5.2, 2.3, 0.33 |
| `332ccac` | 332, 354, 244 | 157, 145, 535 | 0.50, 0.42, 1.6 | 0.16, 0.08, 0.41 |

The baseline, `2b7351b`, stalls too. Against `808cc91` it did 203, 236 and 193 a second with gaps of 0.4, 2.0 and 0.7 s, where
that commit did 255, 242 and 310 with 0.6, 0.5 and 0.1 s. Against `077a387` it did 167, 194 and 258, and that commit 300, 315 and 247.

## It is the disk

A separate process timed three things, 10 ms apart: a 4 KB overwrite with `fdatasync`, a 4 KB `O_DIRECT` read, and a sleep.
Around each it read `/sys/block/vda/stat`. The control put the cluster on tmpfs with `--dir`, and left the probe on the disk.
These runs and the later ones had `--check-fraction 0.02`.

| | cycles a second | longest gap, s | probe's longest fsync, ms | longest read, ms |
| --- | --- | --- | --- | --- |
| 0.1.0, disk | 170, 239, 203 | 3.0, 0.84, 2.4 | 874, 650, 860 | 520, 524, 389 |
| 0.1.0, tmpfs | 271, 319, 323 | 0.09, 0.06, 0.06 | 11, 11, 9 | 8, 8, 9 |
| `332ccac`, disk | 245, 349, 244 | 0.48, 0.11, 0.46 | 79, 14, 80 | 53, 13, 42 |
| `332ccac`, tmpfs | 240, 256, 249 | 0.12, 0.19, 0.13 | 9, 9, 9 | 7, 7, 8 |

During the longest fsync of each run of 0.1.0, the disk wrote 442 to 760 MB in requests of 2 to 3 MB. The mean request of a run
is under 80 KB. Blocked threads were most often in `rq_qos_wait`, the block layer's throttle. Direct reads stalled too, so
the wait is in the device's queue. A cycle makes several fsyncs in turn, which would explain gaps longer than any one of them.

## Pacing is what cures it

`332ccac` against itself, with the `sync_file_range` in `index/native/write.c` skipped. These runs took 40 s, because the
new index's second level of merges starts at about 64 million claims, near the end of a run of 20 s.

| | cycles a second | longest gap, s | probe's longest fsync, ms | longest read, ms |
| --- | --- | --- | --- | --- |
| not paced | 179, 245, 249 | 1.2, 0.98, 1.3 | 864, 808, 1,012 | 780, 497, 793 |
| paced | 242, 244, 240 | 0.58, 0.92, 0.54 | 84, 98, 156 | 64, 61, 65 |

Without it the bursts return: 392 to 442 MB during the longest fsync. It shortens the stalls and does not raise the rate.

## Wrong guesses

| guess | against it |
| --- | --- |
| Unlinking large runs, which this mount discards at once | Two of the three longest fsyncs of 0.1.0 had 0.5 GB of discards beside them, but the third had under 1 MB, as had all the longest without pacing. With pacing, 1.7 GB of discards held one fsync for 156 ms. |
| Object logs | 0.1.0 has none, and stalls the most. |
| etcd's hashing or compaction, or a blocked event loop | On tmpfs the same code has no gap over 0.09 s, and on the disk an unrelated process stalls too. |
| Something that came after the tag `baseline`, whose gaps had been 0.4 to 0.5 s | One more run of `baseline` had a gap of 2.5 s, at 193 cycles a second. It was not probed. `332ccac` ran next, with 0.26 s at 330. |
| The whole machine pausing | The probe's sleep of 10 ms never took over 33 ms. |

etcd's warnings of slow fsyncs were no help: the nodes run it with `--log-level=error`.

## The slow spells are the disk's

Seven alternating runs each of 0.2.0 and 0.3.0 showed one shape whenever the host had CPU to spare: about 280, 365, 220 and 160 cycles a
second in successive periods of 5 s, at the same CPU a cycle. That looked like a limit by bytes, so we ran 16 direct `dd` writers with no store at all.
In five of six runs the disk took 1,900 to 3,600 MB/s for 10 to 12 GiB, and then fell to about 530. 160 cycles a second write 460 MB/s.
The sixth run slowed only in its 22nd GiB, which fits the store's occasional runs at 335 throughout.

So a run of 20 s on this machine measures how much of the disk's burst is left. The first three alternating runs made 0.3.0 look a quarter slower
(255, 275, 238 against 257, 349, 338). The next seven gave medians of 241 and 245.

## Not explained at the time

- **Slow spells.** Each paced run of 40 s fell to 150 cycles a second or fewer for 5 s or more. One did 397 at its best, and
  then 20 and 53 in two periods of 5 s, with a cycle p99 of 4.2 s, although no probe took over 98 ms. These runs write about 660 MB
  a second, so a limit on the host's disk is a suspect. So is the host's CPU: the cores waited 44 to 194 s for it in these runs,
  against 1 to 14 s in the first table's runs of `332ccac`. Neither was tested. Quote a peak from one machine with its length and range.
- **`332ccac` is slower on tmpfs** than 0.1.0, and than its own best on the disk, with a cycle p99 of 1.0 to 1.3 s.
  So tmpfs is a control for gaps, and not for the rate.
