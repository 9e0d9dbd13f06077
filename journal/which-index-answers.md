# Which copy of the index answers

**Problem.** At 15 machines a write sent 15 slices of claims and five questions, and the shards took 9 of a cycle's 59 ms. With no fault, some calls took 0.6 or 5 s, and nothing was logged.

## Why shards lagged

We timed every round of every shard on 15 machines, at 969 cycles a second. Of 64 rounds over 0.25 s, 54 waited mostly for claims, eight for the log and none for the disk.

- **Announcements were dropped for want of a connection,** which a front opened only at its first one. In a run's first seconds, slow rounds fetched about a fifth of their segments, each by reading and hashing all its ids.
  The archive's segments were never announced.
- **One slow machine's loop was full,** at 1.08 cores for the process. Its callers hedged after 0.6 s, but hedging stopped once a tenth of calls were slow, and then they waited for its 5 s limit.

We had suspected the wait for a table to be saved, and it never showed. Now fronts connect as they start, a shard that lacks a question's claims asks for them, late claims
are awaited for 0.25 s, a slow question is always hedged, and [native work leaves a busy loop](crowds.md). A round that takes over 0.5 s is logged, with where it waited.

## The designs

Each row is one run of 12 s on 15 machines of eight cores, with 10 million rows and 840 workers. One or two machines lost a third of their time to their hosts.
Compare within a block: other parts changed between them. A layout is copies × machines in each.

| design | layout | cycles/s | cycle p99, ms | slowest write, s | CPU a cycle, ms | kB written |
| --- | --- | --- | --- | --- | --- | --- |
| as in 0.4.0: each zone answers its own fronts | 3 × 5 | 948 | 2,182 | 5.6 | 51.5 | 1,788 |
| the same, with the mends above and squeezed claims | 3 × 5 | 1,271 | 1,461 | 1.2 | 45.2 | 1,877 |
| one copy answers, and relays claims in bulk | 2 × 4 | 930 | 1,639 | 1.8 | 47.6 | 1,517 |
| the same, and claims ride with the question | 2 × 4 | 958 | 1,543 | 1.7 | 47.1 | 1,549 |
| | | | | | | |
| all are told, and the quickest is asked; with [guides](guides-to-runs.md) | 2 × 4 | 1,157 | 1,480 | 1.5 | 43.9 | 1,323 |
| the same | 2 × 2 | 1,196 | 1,323 | 1.3 | 39.4 | 1,283 |
| **the same** | **3 × 5** | **1,393** | 1,275 | 1.2 | 41.5 | 1,394 |
| the same, at 800 million rows, for 20 s | 2 × 4 | 1,221 | 1,140 | 0.9 | 44.6 | 1,337 |

**One answering copy lost,** though we expected it to win, and landed it first ("Let one copy of the index answer, and relay claims to the others in bulk"). The machines were only a third busy.
Every write waits for one holder of every part, so the slowest machine sets the pace. We think that its queue settled just under the wait at which a standby is asked, and a standby
fed by that machine could be no quicker anyway. Claims that ride with the question saved four messages and gained nothing clear. They also make every write wait for the slowest
front: one late segment stalled five shards for 0.5 s.

**Chosen:** a writer tells every copy, and asks the holder whose slower answers have lately been quickest. That memory halves every 1.5 s, so a holder is tried again.
There is no relay and no role to fail over. A write sends at most 15 announcements and five questions, at any number of machines. That is no fewer than before at 15.

**Copies.** The index can be computed again, so a majority of zones is enough. That is the default under nine machines, where disks bind and a copy costs 0.1 MB a cycle.
From nine there are three. We do not know why they gave a fifth more; a wider choice of quick machines is a guess, and nine is not measured. Two machines a copy took the
least CPU (6.5 ms for the index, against 9.0 and 11.0), but each used 1.0 to 1.35 cores at 10 million rows, and would hold half of the index. Choosing that number by the
store's size was not built: it would move slots under load. The gain from three copies [did not repeat at 10 million rows, and is uncertain at 800 million](what-a-shard-costs.md).

## Smaller changes, not timed alone

- **Squeezed claims.** An id takes 13 bytes and a scattered value about 5, where both took 18: 78 kB a copy for a cycle, in place of 136. A probe takes 12 bytes an id and its answer 10, in place of 16 and 12.
  So a table now compares 86 bits of an id, as runs did, and an announcement is checked against its entry's counts, no longer its checksums.
- **A question carries its entry,** so a lone writer's shard never reads the log. Under load each round still does, once.
- **Rivals come back as segments' numbers,** from one native call for a whole round. Finding them while inserting was not built: only one copy is asked, and a table already notes which segments were new to it.

## Failover

In the simulation of `tests/index/test_holders.py`, a holder that is killed, paused or slowed costs each front one wait of under 0.5 s. In a fault run of 120 s on three local nodes, at 33 cycles a second,
the longest gap between merges was 0.3 s for a kill, 0.4 s for a pause and 1.1 s for a stutter, from one or two timed faults of each kind. Failover at the top rate on separate machines was not measured.
