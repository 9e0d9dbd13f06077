# Rounds: messages to the leader follow the clock

**Problem.** On 13 nodes a cycle made 56 sends among servers, and the journal and the queue took 6.7 ms of its CPU. We counted every frame by its sender and its method (13 nodes on eight cores, 100 rows, 186 cycles a second):

| sends a cycle, both ways | |
| --- | --- |
| Searches for a new leader, with their pings and cancellations | 19 |
| Puts, and the keepers' polls | 12.5 |
| The index | 8.7 |
| Letters between members | 4.7 |
| Reads, transactions, appends and merges | 5.2 |
| Members calling each other to keep connections ready | 1.8 |

**Wrong guess.** We took the cycle's own calls for the largest part. But any call that waited 0.1 s had its process ask every member whether it now led, hold that question for a second, and ping. So a busy cluster searched all the time, and leaders that lost a fifth of their time to it resigned.
