# A check goes back a few epochs at a time

**Problem.** `check` took 2.6 ms for each merge ever made, held every name and seal in memory, and began again after any interruption.

**Steps.** What a commit links to is no newer, but for a part now and then. So a check follows about 20,000 packs, verifies their epochs, and forgets them. An epoch is never split, so the largest one bounds the memory.

**Resuming.** The place is a range of epochs, three counts, and the links that leave it. Saving the findings too would need all their state, so it saves only while there are none.
A resumed check starts from the refs of now and skips that range, so it still finds an old branch that was merged meanwhile.

**Speed.** We expected the chain of parents, a call for each pack, to be the cost. It was the holders, which went to a thread for each object: 13.8 of 19 s of CPU at 5,000 merges. They now verify a batch at once.

Three local nodes on three cores of a busy machine, one run each:

| ms a merge | 5,000 merges | 100,000 |
| --- | --- | --- |
| 0.6.0 | 1.88 | 2.6, on another day |
| Packs, ids and copies in bulk | 0.58 | 0.60 |
| Also reading the next step meanwhile, with a cache of its own | not run | 0.54 |

That is three to five times as fast, where the aim was ten. The profile is now flat: the front and the three holders together each take about 0.55 ms of CPU, mostly in planning and reading single objects.
The front had 127 MB at 5,000 merges. At 100,000, in a few very large epochs, it had 517 MB with the shared cache and 365 without.

**What still grows.** Each run first reads the log once, to find the archive, and keeps 20 bytes for each of its blocks.

## The routine round

A sweep decoded each op record whole, with its time, and the archive hashed a record for each key. A page is now decoded in one call, as far as its packs and segments.

**No gain was shown.** At about 330 small cycles a second, the collecting keeper's loop took 115 µs a cycle, against 107 in 0.6.0. The other keepers took 52 in both. Those are single runs, 20 minutes apart, and repair had been rewritten between them.
So collecting itself takes about 60 µs. The rest is repair, which shares its loop. A process of its own is the next thing to try.
