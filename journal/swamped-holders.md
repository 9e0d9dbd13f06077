# Recovering from a lost share of the index

**Problem.** [Three emptied holders stopped the store](bugs/emptied_index_holders_stop_the_store.md) for as long as anyone watched.

**Method.** Five nodes with 178,000 small writes, and 1.1 million copies in one epoch, grow to seven under 40 clients. All are killed, and one share's holders come back empty. All share four cores of a busy machine, and take about 17 s to start. Each row is one run, and adds to those before it.

| change | writes indexed a second | serves again after |
| --- | --- | --- |
| A holder keeps each epoch's catalog sorted in memory, and answers waiting questions together. Two late reads at a time may ask everyone. Abandoned questions are dropped. | 85 | not in 216 s |
| Claims are read many to a call, small objects whole, in rounds of 4,096. A helper is left only if it is far slower than most. | 1,000 | 201 s |
| Machines that lacked most of a call are asked last. **Not kept.** | 950 | 202 s |
| Repair and moves give way while the index waits for processors more than it runs | 2,400 | 98 s, and 107 s if the scrub does not |

**Wrong guesses.** We expected the first row to be enough. It ended the feedback, but two calls for each write, made again by each holder, were still too slow. We then blamed reads that miss, which made no difference. Pausing the keepers by hand showed that repair took three quarters of the processors.

**Not built.** A table of names in the catalog would make every keeper write twice as much. A lower priority for keepers would slow repair under any load. Cancelling every abandoned call would cut puts and deletions short.

**How it grows.** Five idle nodes on the same cores, from deleting every index and killing its processes to the next write:

| store | seconds |
| --- | --- |
| 13,700 writes of one row | 4.0 |
| 178,000 | 31.4 |
| 5 million rows, in writes of 500,000 | 3.0 |
| 50 million | 6.9 |

**Left.** Every write's object had still to be read, which [spare runs](spare-runs.md) later ended. The first question about an epoch still reads its catalog, as does each after a deletion, and a proof of absence verifies the log's index once in 10 s.
