# A backup asks for many objects at once, and syncs once

**Problem.** A history of small merges is two or three objects for each. A backup made a request, a file and two syncs for every one: 280 s at 100,000 merges.

Microseconds for each file of 1.5 KB, in batches of 256, on a busy ext4 disk:

| how they are made durable | one thread | eight |
| --- | --- | --- |
| Each is synced, after the batch is written | 907 | 340 |
| The same, with the writes started early by `fadvise` | 2,787 | 505 |
| One `syncfs` a batch | 536 | 169 |
| Not at all | 100 | 141 |

We had expected early writes to let the syncs share a journal commit. They were the slowest.

**Chosen.** A request reads up to 256 objects. After its first 512, a run writes small files in place from one thread, and calls `syncfs` once, before it publishes.
A crash may then leave torn files, but nothing refers to them, and the next run already reads again any epoch that has changed.
File systems that may ignore the call, such as FUSE, still get a sync for each file.

The server does not know the objects' sizes. It reads 1, 4, 20 and so on, and stops near 8 MB.

| three local nodes | 0.4.0 | now |
| --- | --- | --- |
| 3,200 merges of 1,000 rows: 9,400 objects, 157 MB | 35.7 s | 3.6 s |
| 520,000 objects, 760 MB | not run | 75 s; 5.8 s if nothing is new |

The two changes were not timed apart. The second row is 144 µs an object, so 100,000 merges would take about 30 s. Making the files is most of that.
Appending small objects to a log, as nodes do, would remove it. We did not, since a backup must open as a folder store, and those know no logs. A restore still sends one object a request.
