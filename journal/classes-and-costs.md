# Every request has a class and a cost, and a slow client holds nothing

**Problem.** A request's cost had no bound, and others waited behind it. A request that named no gate shared that of merges, so 400 stalled filtered
scans held a merge for 43 s. An answer kept its room until its client had taken it, and an upload until it had come. Counting batches ran on the loop.

All runs are on three local nodes of two cores, or one node where a row says so. "Quiet machine" is three alternating runs on 32 cores, with the two
scripts side by side. The others are single runs on a machine whose load was 25 to 115, so trust only their large differences.

| work | size | before | after | target |
| --- | --- | --- | --- | --- |
| A scan beside readers at 100 Mbit/s (quiet machine) | 10 readers | 63, 64 and 2,810 MB/s | 60, 70 and 76% of its 3,400 MB/s | 70%: borderline |
| | 40 | 62 MB/s | 54, 68 and 75% | 70%: narrowly missed |
| One clip by id beside them, p99 | 10 | 25 to 2,178 ms | 18 to 30 ms, against 9 | 3 times: borderline |
| | 40 | 5.2 to 8.7 s | 19 to 22 ms, against 17 | met |
| A cycle beside ranks that stream clips, p99 (quiet machine) | 8 ranks | 262 to 630 ms | 74 to 87 ms, against 35 | met |
| | 32 | 232 to 355 ms | 87 to 105 ms, against 34 | met, but for one run at 3.3 |
| A cycle beside stalled writes of 400 KB, p99 | 300 | 9.5 s | 52 ms, against 72 | met |
| | 900 | 30 s | 72 ms | met |
| A merge beside stalled filtered scans (one node) | 400 | 43 s | 0.03 and 0.24 s | no quiet figure was taken |
| A write beside `Batches.count` (one node) | 300 sources | 38 s | 34 ms, against 36 | met |
| | 1,000 | not run | 47 ms, against 21 | met |
| A cycle beside uploads of 300 clips at 100 Mbit/s, p99 (quiet machine) | 8 uploads | not run | 196 to 414 ms, against 40 | **missed** |
| | 64 | not run | 536 to 650 ms, against 36 | **missed** |

No upload failed, and a front peaked at 220 MB under them. Beside 40 slow readers it takes 430 MB, against 930. The scan "beside" also shared the machine with the
ranks of the other script, and the scan alone did not, which counts against it. A request that meets no crowd pays about 2 µs more: 11.6 against 9.6 with an empty handler.

## Classes, and turns

There are eight classes, each with a gate, and `@handler` refuses a request that declares none. Seats and memory are one weight: a request takes its bytes, or a seat's share if that is more.
Kubernetes queues flows by the seat-seconds that they have used. We admit the token that holds the least now, which needs no clock, and also favours short requests.
A front ran 12 writes at once, and now runs 64. The bound that is declared is on the request. Handlers bound their answers, and a scan is charged for its answer's real size once it is made.

## Slow clients

| option | result |
| --- | --- |
| Drop an answer that waits, and make it again | It would make 32 MB for each socket's worth that is taken. Not built. |
| Only ask for smaller pieces on a slow link | It does nothing for a client that has stopped. Not built. |
| Move a slow body to a file, as nginx does (chosen) | With the classes alone, beside 40 readers: a scan 28 to 486 MB/s, and a look-up's p99 11 s to 0.33. A front still took 1.5 GB. |
| Also ask ahead for less (chosen) | A reader had 8 to 16 answers of 32 MB waiting. It now starts at 2, and halves when one takes over 2 s. With the pacing below: 1,904 MB/s, 0.10 s and 566 MB. |

The first of those two measurements was on tmpfs, which was a mistake. It refuses reads that must not wait, so every read took the slow path, and clips streamed at 400 MB/s, not 3,000.
So the step between the two rows overstates what asking for less gained.

A body is slow if it moved less than 2 MiB, and less than a quarter of itself, in 25 ms. Only the time that it waits for its client counts, or pacing would send fast readers to the disk.

The client's deadline could not see an upload that had left it and was still in the kernel's buffers. So the front's sign of life is `102` if bytes have come since the last, and that restarts the deadline.

## Sharing the loop

A cycle takes dozens of turns of the loop, and in each it waited for a step of every scan. Now, while a quick request is in progress, heavy steps go one at a time and rest as long as they ran.
Alone, with 8 ranks, that took a cycle's p99 from 365 to 199 ms, and with 32 from 564 to 470, where the noise is as large. The ranks pay: 9 to 13% of their rate on the quiet machine.

Counting batches needed more than a gate: with the classes alone, 30 sources still held a write for 1.1 s. We did not move it to a thread, where its many small NumPy calls would hold the interpreter lock.
It goes a source at a time, and ends when its callers have gone. Small sources are also permuted through a table, since each number went round the network about forty times.

**Pacing the parts of uploads gained nothing,** and was dropped: it was one more class in the test before `pace.give_way` in the front. The p99 was 154 to 224 ms with 8 uploads, and 535 to 669 with 64.
So the wait is probably not on the front's loop. The three nodes shared one disk, where a small write's sync follows the parts. [It was that, and heaps that grew](writing-audio.md#where-a-small-write-waited).

Operations are not stopped when their client goes. A merge that outlasts its client's timeout would be stopped under each resubmission, and never land.

## Two hangs

One fault run had a merge that landed but was not answered in 60 s, and a `gc` that did not return in four minutes. The merge had been sent twice, and had run long enough to take a lease,
in the oldest epoch that stayed open. One attempt that never ended explains both. It renews its leases for as long as its process lives. Its resubmission waits for them without looking for the outcome, and so does the collector.

Now a waiter looks for the outcome at each renewal, and an attempt whose op id has one is stopped. No answer waits over 2 s for the delete of a lease.

**We did not find where that attempt stood still.** Nothing was logged, and 2,044 merges that were each sent three times at once, with leases after 8 ms, did not hang. [A likely cause](bugs/retry_waits_for_its_own_lease.md) was found later.
So a front now logs a request that has run for 20 s, with the chain of what it awaits. An attempt that hangs before it lands, and is never resubmitted, still holds up a collection until its call fails, after 300 s.

## The gates, as of 0.9.0

A gate has a quarter more as spare room, of which a token may take no more than it leaves. So a crowd that is stuck inside keeps no other token out.
A token that holds nothing may also bring one upload past a full gate, but one of over 256 MiB only while the machine has memory to spare.
A request that reads far more than it sent, like a look-up of long recordings or a merge of reruns, waits for that room at a second gate (`front/appetite.py`).

TLS handshakes wait their turn too, the newest first, and one whose caller has left is skipped (`calls/listener.py`). TLS runs in aiofastnet, with no buffer for an idle client.
A front with over 256 requests is **crowded**. It opens only 40 connections a second, and says so in its signs of life. Clients then bear its silences for longer, and a lone caller checks no other node's health.

Slow clients may together hold a quarter of a gate. The body of any other waits in a nameless file in the node's folder, up to 4 GiB for each front.
Heavy work gives way while a quick request is in progress. A read stops when its client goes. An operation goes on, since a resubmission joins it.
