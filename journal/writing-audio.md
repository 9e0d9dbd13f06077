# Writing audio: past the page cache, and out of the way of small writes

**Problem.** Imports of 128 KB clips cost the servers 40 s of CPU a GB on 15 machines, where the aim was 12. Beside 64 uploads, a clean cycle's p99 was 15 times its quiet one.

## What a byte meets

A front takes it from the client, keeps one copy and sends two. The rates are those of the machine of 32 cores. The separate machines are up to three times as slow.

| step | times | s a GB, each | in all |
| --- | --- | --- | --- |
| TLS, one end | 5 | 0.62 | 3.1 |
| a socket, one end, on loopback | 5 | 0.13 | 0.7 |
| BLAKE3: the key, the object's name, and its check by two other nodes | 4 | 0.19 | 0.8 |
| a copy within used memory: TLS's buffers, the join, the frame, the aligned step | about 20 | 0.02 to 0.1 | 1 |
| a direct write | 3 | 0.1 to 0.3 | 0.6 |
| **the floor** | | | **about 6** |
| a write into the page cache | 3 | 0.5, or 3.2 if the host has yet to give the machine those pages | 1.5 to 10 |

`perf` showed one function, the kernel's clearing of fresh pages, as 38% of a front and 58% of `blobs`. The copies themselves were under 4%.

## CPU

One run each. *Local* is `benchmarks/neighbours.py --tls uploads=4,3000,0` on four cores of a busy machine, where runs of one commit ranged from 12 to 18, so trust only the first step.
*Separate* is 40 workers that import 1,000 clips at a time for 12 s, on 15 fresh servers of eight cores, so it includes their handshakes and the growth of their heaps.

| | local, s a GB | separate: all, fronts, `blobs` | |
| --- | --- | --- | --- |
| before | 29.8 and 26.5 (2,000 clips) | 40.7, 17.6, 18.1 | |
| Parts are written with `O_DIRECT`, from one reused buffer | 12.2 | | Kept |
| Two at once in a process, so fewer threads and heaps | 11.6 | | Changed below |
| A long frame is copied into place as it comes | No change that showed. Fresh pages fell from 8% of `blobs` to 0.5. | 31.3, 14.2, 11.8 | Kept: it is less code |
| Synced steps, a smaller gate, and hashing on the loop | | 29.9, 13.0, 12.2 | Kept, for the next section |
| Parts of 8 MiB, in steps of 1 MiB | | 29.7, 13.2, 12.2 | Left |
| `malloc` keeps buffers of up to 5 MiB, not 4 | 13.7 and 13.9, and a front of 280 to 300 MB, not 200 | | Left |
| `malloc` trims at 128 MiB, not 32 | None | | Left |
| Frames are read into a shared buffer, as `BufferedProtocol` | None | | Left |

Every one of those runs on separate machines reported 6.8 or 6.9 imports a second. That was the method: the workers ran in step, and two waves of them ended in 12 s.
So the next two had 80 workers and 250 clips at a time, for 16 s. The code of before was not run so, but its disks took 182 MB/s each, against 197 in the first of these.

| | MB/s | s a GB: all, fronts, `blobs` | |
| --- | --- | --- | --- |
| as built | 1,013 | 28.9, 13.4, 11.1 | |
| `SO_RCVLOWAT`, so that a reader wakes once a megabyte (`experiments/low_water_for_parts.patch`) | 1,094 | 27.0, 12.8, 10.0 | Left: one run, within the machines' drift of 15%. It is the first thing to try again. |

Reading straight into a frame's own `bytes` failed: uvloop still holds the view when it reports the last byte. Dropping a file's pages after its sync (`POSIX_FADV_DONTNEED`) cost 0.6 s a GB in a test alone, against 0.14 for direct writes.

**The aim of 12 s is missed.** On the separate machines 40% of `blobs` and 29% of a front are now the loop's own reads and writes of sockets, through tunnels, in packets of 29 kB on average. TLS is 9 and 17%, and the direct writes 17 and 9%.
The index, the journal and the keeper take 4.7 s a GB more, though no byte of audio reaches them. The join is 4% of a front, which did not justify a `put` that takes a list.

**What it costs.** The first read of new audio on each node comes from the disk, and pays for the fresh pages then: a first scan ran at 400 MB/s, and later ones at 2,800.
That is why [an earlier try](files-or-packs.md#imports-of-128-kb-clips) was taken out, when audio lay among the rows. Now only parts are cold, and a lab's audio is far larger than its memory anyway.
The last 32 KiB of a part, which list its chunks, still go through the cache. A folder writes as it did, and so does repair.
Part of the gain is particular to virtual machines whose memory is still being handed to them. With a full cache it would be nearer 1 s a GB than 10.

## Where a small write waited

We logged each request's calls, each append's time at the disk, and the lag of each loop. The slowest tenth of small writes took 382 ms, of which 257 were their segment's put.
It was not the connection, since parts have their own. There were two causes.

**The disk's queue.** Each process wrote up to 16 parts at once, and a sync waits for all that the disk has not flushed. A test alone, of synced appends of 300 kB beside files of 4 MiB:

| the files' writers | their MB/s | an append's median, ms |
| --- | --- | --- |
| 16, cached | 1,033 | 13.1 |
| 16, direct | 1,917 | 18.6 |
| 3, direct, in steps of 1 MiB | 1,434 and 1,495 | 5.6 and 5.2 |
| the same, each step synced | 1,236 and 1,190 | 2.5 and 2.3 |
| 1, direct, in steps of 512 KiB | 1,035 and 879 | 1.1 and 1.6 |

**Heaps that grew.** Once the disk was calm, the twelve slowest writes all fell in the 0.4 s when the first wave of parts arrived. The loops lagged by 45 to 90 ms, probably while they faulted in room for parts that could only queue.

Beside 64 uploads of 150 or 200 clips at 100 Mbit/s, on three local nodes with one disk, on a busy machine. Quiet cycles had a median of 30 ms, and a p99 of 42 to 70.

| | uploads, MB/s | cycle p50, ms | p99 | a front, MB |
| --- | --- | --- | --- | --- |
| direct, two parts at once, steps of 1 MiB | 201 and 205 | 101 and 108 | 578 and 467 | 245 |
| one at once, in synced steps of 512 KiB | 186 and 195 | 46 and 49 | 334 and 388 | 240 |
| and a gate of 48 MiB, not 128, with hashing on the loop | 188 | 40 | 143 | 177 |

The last two changes were not timed apart there. Hashing on the loop, alone, changed nothing on four saturated cores. The gate is 56 MiB, so that one part still fits beside the largest write.

Short steps at all times were a mistake: they held one process to 250 to 330 MB/s, on a disk that took 570 to 980 through the cache. So a process holds its parts back only for half a second after a small write of its own.
Otherwise it writes three at once, each in one step, at 590 to 820 MB/s. A process that sees few small writes therefore does not protect those of its neighbours on the disk.
[The neighbours, measured](neighbours-measured.md) has the results.

Two designs were ruled out on paper. One lock for all of a node's processes would bound the queue exactly, but a paused front would hold it. Resting in proportion to a step's delay, as LEDBAT does, would turn a throttled disk's pauses into long sleeps.

## A stalled answer stayed in memory

The same benchmark found that 400 stalled scans held 3.5 GB of a front without TLS, though their answers had been moved to the disk. The transport kept a view of the piece that it could not send, and so the whole answer.
Now it is given only a copy of what the socket did not take. The front peaked at 781 MB, and at 244 with TLS, which never had the fault.
