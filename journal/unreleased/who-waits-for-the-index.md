# Who waits for the index, and what its native steps cost

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** On 13 machines at 1,200 cycles a second the index took 10 ms of a cycle's 39, and the aim was half. A later run was bound by latency: a question took 115 to 215 ms, and every operation asks about its op id. **The aim is missed: the index takes a quarter less.**

## Native steps

`benchmarks/index_native.py` gives nanoseconds a claim. The machine was busy, so variants ran in turn, three times each. The prefetches were compared within one process, call by call.

| change, by itself | before | after |
| --- | --- | --- |
| A head of its own for most words: adding a value scattered over 10 million rows | 83, 85, 94 | 25, 25, 30 |
| The same over 800 million (one run) | 23 | 23 |
| Prefetching 32 steps ahead, and not in bursts: adding an id | 30, 21, 29 | 20, 17, 20 |
| The same, for an absent id in a run | 33, 31, 24 | 22, 24, 20 |
| The same, for filling a guide | 21, 19, 18 | 15, 16, 18 |
| A guide from two runs on, for four: an absent id (one run each) | 37 with two runs, 78 with three | 16, as measured with four |

The first was a surprise: `add` took seven times as long as a probe of the same table. Words that shared a head shared its coverage, so a new value often walked dozens of cells, one miss after another. The earlier guide costs about 100 MB sooner.

These gained nothing: real loads in place of prefetches (the guess was that prefetches were being dropped), a prefetch at every step, and AVX2. Keeping ahead made light loops, such as a guide's routing, a fifth slower, so those keep their bursts.
A standby already appends without hashing, at 10 ns a claim. A third of its time is the kernel's, mostly clearing pages for the page cache.

## Lanes

A front had one batch for all shares and all questions. So an op id waited until every share had caught up with the newest writes. Now each share has a lane for rivals and one for probes.

Fronts also left a first holder one by one, after any answer of 60 ms, for a standby that the rest told only in bulk. That standby then made guides and unions of its own. Now a front keeps to the first holder until the share is slow, which all fronts see at about the same time. For the next ten seconds they tell all three holders at once, and ask the quickest.
Forgiving a holder that had lately been quick was built first, and dropped: it would keep a holder that is slow most of the time.

Simulated, with six fronts, two shares and a beat of 22 ms:

| | a write waits, ms | an op id | questions a cycle |
| --- | --- | --- | --- |
| Before | 14 | 13 | 2.6 |
| After | 10 | 11 | 4.0 |
| Before, with a first holder that is 100 ms slow | 21 | 18 | 2.6 |
| After | 9 | 11 | 4.1 |

What is left is the beat. **The price is more messages.** In `benchmarks/index_shard.py` with four op ids added to each cycle, and its one process for all fronts overloaded, a write waited 269 ms with lanes and 109 without (one run). At half that rate it waited 23 and 31.

## All together

Thirteen nodes of two cores on one idle machine, saturated by `hedgerow bench --lean` for 15 s from five million rows, in turn. It includes [the fix for fronts that disagree](bugs/fronts_that_disagree_on_a_holder.md).

| | before | after |
| --- | --- | --- |
| The index, ms a cycle | 9.8, 7.6, 7.0 | 6.3, 5.5, 5.7 |
| Fronts | 11.9, 10.8, 10.2 | 11.8, 10.9, 11.2 |
| Cycles a second | 656, 782, 760 | 782, 776, 831 |
| A cycle's p99, ms | 535, 445, 1,115 | 462, 1,507, 463 |

Only the first row differs by more than the noise. So short a run has probably archived no op ids. Small writes and separate machines were not timed.
