# Several empty disks are refilled from one reading

**Problem.** After six of 13 machines came back empty, repair made 4 to 40 objects a second beside 33 cycles a second, while the cluster could take no further failure.

**Why it starved.** Not for the load: with only the objects wiped, the old code refilled as fast beside 33 cycles a second as idle. But repair gave way to an index that was being computed again, for up to 20 s a batch.
Eight batches of 7 to 40 objects in 20 s are about the rate that was seen. That is inferred, since the run was not repeated. A refill now does not give way while f zones may lack what they acknowledged.

**Why it was slow.** To make one fragment is to read all of its object, so six empty disks read everything six times. Now the maker also gives their fragments to the other owners that are catching up.
Each keeper takes its batches in a random order, so that they seldom ask for the same object. In the simulator, four disks of nine read 1.3 times as much as one.

| option | verdict |
| --- | --- |
| Makers cache what they have decoded | It works only while all keepers stay within seconds of each other. Not built. |
| Each keeper starts at another place | One that reaches another's start skips to its front, and both then do the same work. Not built. |
| **A random order, and gifts** | Built |

`benchmarks/refill.py --nodes 13` on a quiet machine of 32 cores with one disk, in turn, for 1.1 to 2.7 GB on six disks. The times include the start.

| MB a second | before | after |
| --- | --- | --- |
| Idle | 42, 45, 44 | 85, 96, 127 |
| Beside 33 cycles a second | 44; two runs were cut off | 117, 120, 145 |
| The cycle's p99 meanwhile, ms | 293 | 544, 429, 435 |

The runs beside load came second, with warmer caches. **It is still far from the links' rate, and bound by calls:** the profile is flat, and each batch asks every machine.
So batches have since been filled up again after the gifts have thinned them, and go by the bytes of fragments, up to 16 MiB of objects.
Four disks of nine, in memory and on eight cores, then took 113 MB a second for 75. That is one run each, half an hour apart, and the first was profiled.

**Near the cores' limit.** Seven nodes and their client on eight cores, in memory, with three disks of 4 to 6 GB in all, in turn. Idle, they refilled 348, 298 and 350 MB a second.
Beside 150 cycles a second they refilled 329, 234 and 300, and the cycle's p99 was 626, **2,083** and 824 ms. So repair keeps far more than half of its rate, and does not yield when the cores run out.
Fewer batches at once while users are busy might mend that. It was not tried.

## `check`

Holders now read a log's records in order, with one read for neighbours. A check has four epochs under way, and three batches of each. Before, it had one batch at a time.

**No gain was shown.** On those stores of about 11,000 objects it read 258, 461 and 432 MB a second before, and 539, 427 and 564 after, and took about 10 s in every run. They have few epochs, and one disk.
We suspect its test of the index, which reads every segment's ids or claims through one front, but did not profile it. Sampling one page would be quicker, and would miss a segment that differs only elsewhere.
**`check` is not divided among the machines,** and half of the disks' rate is not reached.
