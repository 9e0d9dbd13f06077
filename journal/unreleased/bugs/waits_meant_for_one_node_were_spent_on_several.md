# Waits that were meant for one node were spent on several

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

None of these gave a wrong answer. A model that tested the reads fixed them, and found the last two by reading.

- **A second silent node was borne twice as long.** The client's patience grew with each timeout, even that of a node which it had left in haste. With two of five nodes paused, 8 of 75 first reads met both, and took 3.5 to 3.7 s. Such a node no longer counts: those reads take 2.0 s, and the slowest of 75 took 2.3.
- **All the shares of an answer had one deadline.** On a slow link the last ones failed, their healthy nodes were marked down, and the whole answer was fetched again. Each share now has its own.
- **An answer that nobody wanted was fetched again.** To give up looked like a failed share, so a scan that was left early asked one node for each unfinished answer, whole. It now ends with an error, which nobody hears.

**Fixed later.** A call that met three silent nodes in a row waited 0.4 + 1.5 + 3 s, and longer with more. With six of 13 silent, that is about one first call in 14, by arithmetic. A killed process refuses at once, and costs nothing. Leaving any minority in haste would end it, but that can [feed an overload](../../no-stall.md), and we did not measure it under one. Instead, while a client bears a second silent node, it checks all the others, at most once in 10 s, and retries at one that answered. On a simulated clock the slowest call takes 2 s, where it took 9.5 s on 9 nodes and 27.5 s on 15. With four of nine real nodes paused, the first calls of 80 new processes took 2.0 s at most.

**What the first fix costs.** A small cluster has one timeout fewer to count, so its clients back off less. With all nodes silent, on a simulated clock, a client tries 16 times a minute instead of 12 on three nodes, and bears 4.5 s instead of 6. On two nodes it tries 22 times instead of 15, and on five or 13 nodes, 13 instead of 12.
