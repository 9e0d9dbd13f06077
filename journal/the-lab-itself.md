# The lab itself

**The questions for separate machines.** With 800 million samples on 13 machines, can 4,000 real worker processes import, enrich and merge, while a machine is lost at the peak, with every answer right?
And, on the same machines: what does sparing the leader's machine gain, and how long is the pause when six are emptied under load? One machine cannot hold 13 such nodes beside 4,000 processes, and has no links.

**The size.** A worker's process takes 12 to 24 MB beyond what it shares, so memory would allow two or three client machines. Five are the fewest that can fill the servers' links, which the other questions need.

**Method.** `benchmarks/lab.py`, on 13 servers and five clients of eight virtual cores, with a round trip of 2 ms and TLS. The trunk begins with 800 million rows.
3,000 processes each run a job every 6 s: branch, import 10,000 rows, attach a key, merge and delete. That is 1,000 writes a second, three times the lab's stated peak.
The other 1,000 run `enrich` over the trunk on 30 teams' branches, 10,000 rows every 6 s, and those branches are merged at the end. All start within 6 s. The leader's machine, which also holds a share of the index, is killed 45 s in.
The check counts all rows and keys, reads every 1,000th row of every job and one value of every batch, replays one job in 50, and reads the pins again.

## The first run

| jobs that ended in these seconds | jobs a second | job's p50; p99; slowest, s | merge's p99, s | batches a second | longest gap, s |
| --- | --- | --- | --- | --- | --- |
| 0 to 20, the start | 265, 646 | 1.3–1.9; 7.5–10.6; 13.3 | 0.57 | 8, 131 | 0.09 |
| 20 to 40 | 480, 520 | 0.9; 1.5; 2.0 | 0.40 | 174 | 0.10 |
| 40 to 50, the loss | 420 | 0.8; 2.2; 3.8 | 0.91 | 167 | 0.08 |
| 50 to 70 | 436, 562 | 1.5–1.7; 8.2–8.8; 14.1 | **7.0, 7.6** | 173 | 0.16 |
| 70 to 90 | 519, 513 | 0.9–1.1; 2.0–2.4; 3.1 | 0.61 | 170 | 0.05 |

All 43,986 jobs and 14,399 batches were right, as were 45 pins, and no value was computed twice. No worker met an error.

**Some merges took 7 s, for 20 s after the loss,** which no run on one machine had shown. By the logs, a few fronts' calls to the new leader's queue failed during the election. They avoided it for 10 s, and ran a second queue for the trunk, which lost every swap.
The slow start is mostly the clients': the fronts' logs show them waiting for uploads, while 4,000 processes touch their memory for the first time.

**Six machines were then emptied,** at 1.24 billion rows and 100 cycles a second, with all killed and caches dropped. Cycles resumed after about 20 s, with no wrong answer, but stopped again for 12 s.
[The warden had taken the copying holders for stuck](the-first-answer-after-a-loss.md). Our probe of single calls was still preparing when the power went, and gave nothing.

## The release

**The questions.** After the last change: does the loss of the leader still slow merges, how long is the pause after a real loss of power under load, and what is the rate beside 0.8.0, in turn, three times? The same machines are needed as before.

This was `97f161de`, on another set of machines, where a cycle cost 1.7 times as much and the load took twice as long. [The rates are with the others](where-the-time-goes.md#the-release-on-13-machines-97f161de).
So each worker had 9 s for 6: that is 333 jobs a second of two writes each, beside 111 batches. The load is thus lighter than in the first run, though about as near to what these machines can do.

| jobs that ended in these seconds | jobs a second | job's p50; p99; slowest, s | merge's p99, s | batches a second | longest gap, s |
| --- | --- | --- | --- | --- | --- |
| 0 to 20, the start | 247, 406 | 0.8–1.6; 4.8–6.8; 8.3 | 0.34 | 2, 85 | 0.11 |
| 20 to 40 | 322, 345 | 0.65; 1.2; 1.6 | 0.36 | 118 | 0.10 |
| 40 to 50, the loss of the leader | 318 | 0.8; 1.6; 2.2 | 0.29 | 118 | 0.19 |
| 50 to 70 | 322, 341 | 1.1; 2.4–2.7; 3.3 | **0.61, 0.45** | 113 | 0.12 |
| 70 to 90 | 340, 319 | 1.0; 2.0–2.2; 2.6 | 0.53 | 112 | 0.10 |

All 30,000 jobs and 9,904 batches were right, as were 45 pins. No value was computed twice, and no worker met an error. **The merges of 7 s did not recur,** in this one run. The rows have short payloads, and no audio.

**A real loss of power,** with 290 million rows and 100 cycles a second. All 13 dropped their unsynced writes, and six came back empty, with cold caches: all holders of two shares.

| seconds after the start | resubmission | branch | scan | look-up | cycle |
| --- | --- | --- | --- | --- | --- |
| Before the changes to recovery, on other machines | 7.4 | 9.4 | 14.8 | 27 | 54 |
| The release | 9.3 | 10.6 | 18.6 | **35** | **37** |

All 8,626 merges were answered rightly. The cluster was whole within 85 s, and `check` found nothing missing, damaged or short of copies. It counted 148 orphans, with no `gc` since the crash.
**The aim of 15 s is missed, and look-ups came later than before.** The two holders whose logs we read had a journal after 8 s, took 8.5 s to open the stored runs, and had copied them after 25 and 30 s.
Opening took 1.2 s in the first run above, where no write was torn and the machines were quicker. We did not find which of those matters, nor what the last 5 s went to.
