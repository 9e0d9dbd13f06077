# The collector's rounds at the top rate

**Problem.** At 5,456 small cycles a second the metadata grew to a million keys in 45 s. On 13 machines, at only 700 a second, rounds took 7 to 21 s, though the collector's loop was mostly asleep.

**Cause.** The metadata grows until the next round, and a round waited for every chore. Deleting waits for the slowest holder, and the search for strays for the index. And a restarted keeper waited 90 s for its own turn to lapse.

**Now** a round only records ledgers, archives op records and evicts them. Each other chore runs beside the rounds, and is started again when it has ended. A keeper's turn bears its machine's id. These two changes were not timed apart.

`benchmarks/journal.py --seconds 80 --workers 384`, three nodes on eight cores, one run: 4,961 cycles a second. The map had 168,000 to 259,000 keys throughout, and 169,000 at the end. The collector took 55 µs a cycle, with a flat profile.

If the collector's machine dies, another still takes over only after about 100 s, which is two million keys at that rate.

## The leader's loop

It took 66 µs a cycle in that run. Transactions are a third: decoding 7%, guards and changes 14%, and applying 7%. The collector's scans are 4%, and sending 14%.
On 13 machines the profile was flat too, and mostly of messages, whose number follows the beat. Deciding in C would save about a fifth at the top rate, and less below. It was not built.

## Memory

In a soak at 14 cycles a second, one keeper grew from 108 MB to 325 in 26 minutes. Bundling and compaction use a reader for each step, which was in a cycle with its memos. A busy worker searches for cycles only after 256 MB of growth.
The memos are now made when first used.
