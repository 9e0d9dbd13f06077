# Less work for each request

**Problem.** With the journal in place, the fronts and `blobs` took 12 to 13 ms of a cycle, and the target for all roles was about 10.
Half of a front's time is the interpreter, and no line of ours has 2%. Code runs about half as fast there as in a loop, so
only a profile of a loaded node tells what it costs.

**Method.** Three local nodes under `hedgerow bench --saturate`, sampled by a CPU-time signal. The machine was overloaded, and one
build's CPU varied by a fifth from run to run, which is more than any one change below. So those are shares of a profile, before and after.

| change | before | after |
| --- | --- | --- |
| HTTP by a small protocol over httptools, in place of aiohttp. A body is read into its own buffer, and a connection has one task and one timer. | about 25% of a front | about 17% |
| Plain columns are checked and hashed as they are. Hashes of constant lengths are remembered, and a table finds repeats in place of a sort. | 13%; 0.95 ms in a loop | 8.5%; 0.41 ms |
| A native thread appends to the log, and copies are spread by callbacks with no tasks. | | `blobs` about a seventh less, against the index in the same runs |
| A reader skims the log's new headers, where it made a listing for each object. | 3% of a front, 9% of a shard | Not profiled again |
| An upload is corked, since TLS wrote a packet for each 16 KiB. | | Not measured apart |

## Result

Three nodes with two fronts each, 3 million rows, `--saturate 96`, 8 s, in turn. CPU in ms a cycle, from `/proc`.

| | fronts | `blobs` | index | refs | keeper and the rest | all | client |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 10.9, 10.6, 10.3 | 3.3, 3.2, 3.3 | 7.5, 8.4, 8.8 | 10.5, 10.4, 10.0 | 1.3 to 1.5 | 33.4, 34.1, 33.8 | 2.0 to 2.1 |
| now | 7.1, 6.5, 6.3 | 1.9, 1.9, 1.7 | 5.1, 5.4, 4.3 | 2.1, 2.0, 1.8 | 0.8 to 0.9 | 17.0, 16.7, 15.0 | 2.1 to 2.4 |

That is half, and **the target of a quarter is missed.** Later runs on a busier machine gave 18 to 20. A lone cycle's median went from
78, 115 and 162 ms to 33 or 34, mostly through the journal. An idle node went from 0.099 of a core to 0.032: etcd 0.012, the journal 0.007,
the keeper 0.005.

What is left in a front: the engine's rules about 22%, decoding and taking in 16, HTTP 17, calls to other processes 16, objects 12 and
encoding 6. In `blobs`, over half is the kernel. The next large step is to have fewer calls: a write's pack goes to every zone by itself,
and could ride in the journal's batch.

## The embedded store

It kept only two cores of six busy. SQLite's write lock was held while a thread waited for the interpreter's lock, again and again in each
transaction, and reads waited behind writes.

Now reads of a few keys run on the event loop, through a second connection. Commits that wait together are one SQL statement, whose triggers
judge each in turn. With `--saturate 96` and four processes, in turn, 0.3.0 did 94, 82 and 101 cycles a second, and this 236, 148 and 201.
That is 2.1 times, with the new format and index, against a target of 2.5. Each process still keeps its own index of every write, a quarter
of its CPU, and hand-offs of the interpreter's lock are 12%.

## Tried and left

- A longer purge delay in Arrow's allocator, or the system's allocator, halves a front's page faults. That is about 1% of its CPU, for memory held longer.
- uvloop in the embedded store: 235 and 235 a second against 180 and 232, and no less CPU. Not enough to put it in every caller's process.
- Staging a batch of commits with bound parameters, in five statements, was as quick as one script with 8 threads a process.
  We had expected the script to halve a commit's wait. We kept it because it has no limit on parameters.
- Scanning an idle disk less often would save the keeper about 0.002 of a core, but a restarted node would take longer to become whole.
