# Changing machines under load

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**The question.** At half of its top rate, can a cluster grow from three to nine, lose four disks, replace them, and retire two with the leader, while merge p99 stays within 1 s? Earlier runs were at 10 cycles a second.

**Method.** `benchmarks/changing_machines.py --rate 3 --audio-mb 100 --bench="--rate 97 --batch-rows 200 --seconds 300 --rows 200000 --processes 2 --check-fraction 0.2"`.
All nodes and clients shared four cores and a disk of a busy machine. Nine nodes reached 201 such cycles a second there. Small cycles kept the store under 5 GB. Each column is one run.

| seconds for the step, and p99 of the script's merge calls | as released | with naps |
| --- | --- | --- |
| three nodes | 10, 0.02 | 10, 0.03 |
| add six | 57, 2.9 | 57, 1.8 |
| lose four | 11, 0.94 | 11, 0.44 |
| replace them together | 86, 2.8 | 88, 2.2 |
| retire two | 61, 1.7 | 133, 1.6 |
| p50 and p99 of `bench`'s merges, from when each was due | 4.7, 23.6 | 0.35, 11.7 |
| the disk farthest from even | 15% | 13% |

No answer was wrong, `check` found nothing, and no other node restarted. **The 1 s was missed, and so were disks within 10% of even.**

**The limit is the cores,** which were full during the moves. To start a node takes about 5 s of CPU, making the index took a core, and the movers took about another. So the load fell behind, and its backlog then kept the cluster saturated. The rebuilds of the index were not timed apart.
Each mover works half of the time while users are active. That suits a machine with cores to spare, and not under half a core a node. Separate machines were not tried.

With cycles of 1,000 rows, at 79 a second for a top of 158, the four steps had 2.0, 0.6, 2.9 and 1.7 s, though the load ended during the last. At 140 a second, half of what the lean driver reaches, the ordinary clients overloaded the cores.

Three nodes ended with 350 MB each, and the other four with 268 to 297. Most of this store is small objects, whose writers [choose names](../chosen-copies.md) that avoid dead and slow machines, and four were so for much of its life.
That is the likely cause, and is not proved. A move evens out slots, not bytes. With names at random, disks ended 2 to 7% off even.

## Idle moves

`benchmarks/moves.py` on the same cores, one run each.

| | 3 to 9 | refill | replace | 9 to 7 |
| --- | --- | --- | --- | --- |
| 200 objects of 4.1 MB: seconds, and seconds of CPU | 7.1, 21.5 | 3.4, 5.9 | 2.9, 7.3 | 7.0, 23.4 |
| 150 of them, with links of 50 MB a second: the busiest link's use | 62% | 67% | 57% | 76% |
| 40,000 objects of 4 KB: µs of CPU for each | 410 | 75 | 140 | 590 |

So slow links are more than half filled. With free links the changes of size wrote 0.24 GB a second, a seventh of what `dd` did, and were bound by CPU. Small objects still cost by their count.

## Tried, and left in `experiments/`

- **`napping_mover.patch`** rests in naps of 3 ms, which end late where cores are scarce. It halved the longest waits, but missed the 1 s too. Keepers took half a core more, and retiring took twice as long.
- **`reading_ahead.patch`** asks the disk for a batch's records together. Alone, a cold read of a 4 KB record fell from 87 µs to about 20. But in `moves.py`, whose logs are small, the one pair of runs was no faster: 9.0 and 9.1 s for the changes of size, against 6.4 and 8.2. It may pay on logs far larger than a batch.

**Wrong guess.** We polled `status` twice a second, as if that were free. The supervisors then took a core, since each looks at all of the machine's processes.

## Disk at rest

Audio took 2.04 times its size on 5, 9 and 13 nodes, by `benchmarks/coded_objects.py`. For 31, the 24 parts of real imports were put through the simulator, whose code and files are real. Their blocks came to 2.04 times too, as they did for 13.
