# The same loops on two processors

**Problem.** On five nodes a cycle took 14.6 ms of server CPU, just half of 0.8.0's, and the aim was 15 to 25% less again. Profiles by role were flat in Python, as [before](what-is-left-in-a-front.md).
But we had run on two kinds of EPYC without telling them apart: Zen 3, with AVX2, and Zen 4, with AVX-512. Three native loops were slow on one kind only.
**The aim is missed.** By the loops' own times, a cycle gains about 4% on Zen 3, and perhaps 8% on Zen 4.

**Method.** Variants of a module were loaded into one process, and took turns on the same data. That was on a busy Zen 4, so only figures in one row compare. "AVX2" there is a build without the wider code.

## Kept

| µs for 10,000 | where it showed | before | after |
| --- | --- | --- | --- |
| **SipHash in two vectors of 32 bytes:** ids of 32 bytes | AVX2 | 829 | 369 |
| Ids of 36 to 51 bytes | AVX2 | 1,150 | 519 |
| The same two | AVX-512 | 212, 311 | **252, 391** |
| **A radix sort:** a scattered attach's addresses | Zen 4 | 525 | 74 |
| Each attach's part of a bundle of a million | Zen 4 | 1,033 | 89 |
| The same two | AVX2 | 287, 337 | 74, 89 |
| **Prefetches into the second cache:** adding ids to a table | Zen 4 | 567 | 317 |
| Adding scattered values | Zen 4 | 656 | 420 |
| Seeking absent ids; present ones | Zen 4 | 983; 2,762 | 638; 2,332 |

- **SipHash** had eight lanes in one vector of 64 bytes. Without AVX-512, GCC keeps such a vector in memory. We took the small loss with AVX-512, to keep one form of the code. Shuffles for the rotations by 16 and 32 gave 7% more, and were left out.
- **NumPy's sort** for AVX-512 spent its time in partitioning. We suppose that its compressing stores are the cause, which Zen 4 runs in microcode.
- **The index's loops** still waited at the load, for half of their time, 32 to 128 steps after its prefetch. So we infer that Zen 4 drops part of a burst into the first cache.

## In a cluster

`hedgerow bench --lean --processes 6`, in memory, on 32 cores of Zen 3, three times in turn. These are ms of server CPU a cycle. No answer was wrong.
A † marks a run in which the host held the processors back for over 200 s in all (the last two rows ran in pairs, and share their marks), and a ‡ a machine's first run, which touches fresh memory.

| | before | after |
| --- | --- | --- |
| Five nodes, 800 workers, 15 s: the first form of the prefetches alone | 23.0‡, 14.4, 14.3 | 16.1, 14.5, 14.3 |
| That and the sort | 23.1‡, 15.5, 14.8 | 16.2, 15.4, 14.4 |
| All that was kept, and the rarer scans below, 12 s | 15.0, 15.5†, 17.5† | 21.7†, 13.3, 19.1† |
| The same on 13 nodes, 1,200 workers | 21.2‡, 24.8†, 27.0† | 17.1†, 16.9, 24.3† |

**So these runs do not show the gain.** Only one of each in the third row was undisturbed, and part of their difference is in the index, whose code is the same on Zen 3.
In that row a front took 4.8 to 4.9 times as long as `blobs`, which did not change, and then 4.4 to 4.6. That suits the hash's 0.45 ms.

## What failed

| tried | result |
| --- | --- |
| The second cache on every processor, with bursts of 128 ahead | The best on Zen 4. On Zen 3, `benchmarks/index_runs.py` took 1.20 to 1.32 ms to take a cycle in, against 1.07 to 1.11, and probes a tenth longer. We saw it only because a whole run gained nothing. So AVX-512 now chooses. No Intel processor was tried. |
| Real loads in place of prefetches; both; a second prefetch just before the use | 466, 343 and 315 µs to add ids, against 320 |
| The interpreter's code in huge pages | A lone front with 100 rows took 2.7 and 2.8 ms, with them and without. |
| Copies without `rep movsb` | 27 to 30 GB/s against 21 to 47 when warm, and 7 to 9 against 6 to 8 when cold |
| A prefetch in the radix sort's scatter | 88 and 104 µs, against 74 and 89 |
| 256 freed blocks of each size in `malloc`'s cache, for 7 | The allocator was 1.5% of a front, against 1.4. |
| Keepers' scans take 2% of a core at a peak, for 5 | Nothing that showed in the runs above. A profile had them at about 2% already, and repair would hear later. |

## What is left

By `perf` on 13 nodes of Zen 4, Python is 36% of the servers' CPU in the four large roles alone, the kernel 19 and the index's native code 13.

- **On five nodes the one share is too much for one holder,** so fronts ask all three, and all three hash every claim. Their times were as 44 to 35 to 15 in one run, and 34 to 30 to 30 in another. We estimate 3 to 4% of a cycle for that. More shares would cost as much in messages.
- **No bytes were cut.** By arithmetic, the 1,600 kB on 13 nodes are 390 of upload, 630 of fragments, 270 of claims and look-ups, 130 of stored runs, 90 of bundles and 60 of the journal. The last three are most of the excess over 1,193, and we found no cheap cut in any.
- **Attaches by address were not timed.** No request takes addresses.
