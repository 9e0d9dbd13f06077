# A file for each object, or a shared log

**Problem.** At first every copy was a file: ten system calls and two fsyncs in a thread. With three nodes on one disk,
a cycle made 48 disk writes, the `blobs` role took 7.5 ms of its CPU, and a store gained millions of 1 KB files a day.

**Tried earlier, to keep files** (puts/s on a cycle's mix, medians of five): as built 2,063; a shared fsync of the folder
1,701; renaming before the fsync 1,695; a write-ahead log in front of unsynced files 1,470; a bare pack 2,679.

## Which objects go in the log

`benchmarks/files_or_packs.py`, one run on a quiet 32-core EPYC, ext4 without a journal. Each cell is puts/s, CPU ms a
put, and disk writes a put. The cycle's mix is 1,100, 100, 16, 2 and 2 KiB.

| objects | at once | files | log up to 64 KiB | **log up to 2 MiB** | log for all |
| --- | --- | --- | --- | --- | --- |
| 2 KiB | 1 | 796, 0.77, 7.1 | 1,478, 0.47, 3.5 | 1,576, 0.45, 3.0 | 1,844, 0.39, 3.0 |
| 2 KiB | 32 | 1,410, 1.60, 6.3 | 19,408, 0.04, 0.1 | 27,392, 0.03, 0.1 | 29,285, 0.03, 0.1 |
| cycle | 1 | 459, 1.74, 7.1 | 744, 1.01, 5.1 | 1,108, 0.66, 3.8 | 1,240, 0.54, 3.6 |
| cycle | 32 | 1,213, 2.23, 5.8 | 1,995, 1.24, 2.6 | 2,561, 0.28, 0.2 | 2,919, 0.24, 0.2 |
| 8 MiB | 32 | 224, 22.5, 6.7 | 271, 11.3, 6.7 | 285, 7.7, 6.8 | 244, 2.7, 2.2 |

Cells that run the same code show the noise: the last three of the first two rows, and the first three of the last.
A limit of 64 KiB leaves a cycle's segment in a file, and most of the cost. With no limit a merge's pack would wait behind
32 MiB segments, for no more throughput.

**The embedded store keeps files.** It has the only copy and few puts at once, and earlier releases go on reading it.

## Who writes

**Chosen: every process appends to one log for each epoch**, with `O_APPEND | O_DSYNC` and no exclusive lock, so a paused
process holds up nobody. The thread makes one system call, since after each it waits for the interpreter's lock.
The price is that a killed writer leaves a torn record in the middle. So a record ends with its header's checksum, and a
reader searches past gaps, hashing what it finds there, because a payload may itself hold records.

**That lost an acknowledged copy after one tear in 256, if the tear took just a record's last byte.** When the seal ended in 255, the next record's first byte
completed it, and the reader, now one byte into that record, searched past it. A test that cuts a log at every length failed that rarely, and looked flaky.
A writer now draws again until its seal has no such byte. Teaching the reader to search back would have left two records that share a byte, where erasing one spoils the other.

Weighed, but not built:
- **One writer for a node** would make larger batches, but a front's own copy would cross a socket and be hashed again.
- **A log for each process** tears only at its end, but a look-up would try a dozen files.
- **A hash table on disk** needs no tail in memory, but dirties one more page for each object.
- **The log as the feed.** Files still need the catalog, and older nodes the feed's messages.

**Allocating ahead** was measured in a loop of write and fdatasync. CPU ms for 2 KiB and 600 KiB: a file each 0.25 and 0.47;
appending 0.09 and 0.24; after `fallocate` 0.06 and 0.22; over written zeros 0.04 and 0.12. Only zeros spare the inode, and
they double the bytes. Both lose the file's size as the place to append, so neither is used.

## What a cluster gained

Three nodes on that machine, `hedgerow bench --saturate 96 --processes 12`, files and logs in turn.

| 20 s from 5 million rows | files | logs |
| --- | --- | --- |
| `blobs`, user + system ms a cycle | 3.2 + 7.6, 3.5 + 4.2, 3.2 + 4.2 | 2.8 + 2.1, 2.8 + 2.2, 2.7 + 2.0 |
| fronts, system ms a cycle | 6.3, 4.1, 4.0 | 3.3, 3.3, 3.3 |
| disk writes a cycle, with etcd's and the index's | 49, 48, 47 | 25, 24, 24 |
| cycles/s | 231, 248, 208 | 255, 241, 220 |
| longest gap, s | 0.7, 0.6, 1.0 | 2.7, 0.9, 1.6 |
| **15 s from 2 million rows** | | |
| cycles/s | 260, 337, 301 | 326, 328, 327 |
| cycle p99, s | 0.6, 0.9, 0.5 | 1.4, 1.7, 0.5 |
| longest gap, s | 0.16, 0.18, 0.11 | 0.14, 0.50, 0.08 |

We hoped for a third of the CPU and a fifth of the writes, and got two thirds and a half. At these rates a process seldom has
two objects waiting, and what is left is mostly moving the bytes. The rate is within the noise. **The worst stalls were
longer with logs, and the cause is not known.** In the second series a bystander's synchronous writes never waited over
0.15 s, and in two later runs with timers no append or look-up did either, but those runs had no stall.

**What it costs.** A process's first read of a cached object takes 25 to 30 µs against 9 (79 to 92 against 12 in the run
above); later reads take 6. A cut log loses every copy behind the cut, and a deleted one a whole epoch's, until repair
fetches them. A start still lists every object: 0.33 s a million with indexes, 3.9 s without, and 1.3 s as files.

## Imports of 128 KB clips

A cycle is 26 MB, in a file on each of three nodes. `py-spy`, as a share of each role's samples:

| | copying into the page cache | the event loop's own reads and writes | joining buffers | hashing |
| --- | --- | --- | --- | --- |
| `blobs`, 149 ms a cycle | 46% | 21% | 14%, a frame's chunks | 6% |
| fronts, 130 ms a cycle | 28% | 26% | 15%, a segment's pages and a put's body | 5% |

So objects over 8 MiB were written with `O_DIRECT`, and the body joined in a pooled buffer (commit 80ad8e0). Each
10 s run was followed by six direct `dd` writers for 10 s.

| | server CPU ms a cycle | MB/s in three copies | share of `dd` | longest gap, s |
| --- | --- | --- | --- | --- |
| **through the cache** | 654, 482, 533 | 920, 1,077, 1,258 | 65, 73, 85% | 1.8, 1.9, 1.5 |
| direct | 387, 351, 400 | 943, 1,210, 1,140 | 56, 81, 76% | 2.7, 2.6, 3.4 |

The guess that CPU was the limit was wrong. Runs start near or above `dd`'s 1.4 to 1.7 GB/s, and most fall to half or less as
the virtual disk stalls. Direct writes moved no more, stalled longer and would make first reads cold, so they were taken out.

## As built

| objects | where | how they are written |
| --- | --- | --- |
| On a node, up to 2 MiB | Records in `objects/<epoch>/log` | Each process appends all that arrived during its last write, in one synchronous write. |
| Larger ones, and all in an embedded store | A file each, `objects/<epoch>/<name>` | Under `objects/incoming/`, then fsynced and renamed, and the folder is fsynced. |

- Beside a log is its `index`, 32 bytes an object, which is made again if it is lost or damaged. A process keeps in
  memory only the records that an index has yet to take in, usually 512 at most.
- Deleting a record zeroes it, and frees the blocks that hold nothing else. A log goes with its last object. Logs are
  sparse files, so measure them with `du`.
- What a crashed writer leaves in `incoming/` is removed once it is five minutes old. A record that it cut short stays
  as long as its log.
- A node reads the files that earlier releases wrote.

A disk refuses objects when less than 1 GiB is free (a tenth, if it is smaller than 10 GiB), which leaves room
for the journal. The other zones take the writes, and the node catches up when it has room.

A node's `repair/` folder holds only working notes, and needs no backup.
