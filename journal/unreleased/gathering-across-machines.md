# Writers stay spread over the machines

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** Lists pay only where requests meet. A prototype gained a tenth with writers spread over 15 nodes, and a half with all of them on three. Within a node, [writers are gathered already](../few-busy-fronts.md).

We gave lean workers a URL with only some of the nodes, which is the most that any rule could gain. `experiments/fuller_fronts.patch` fills a node's fronts to a whole core, not 0.6.
These are cycles a second on 13 nodes of one machine with 32 cores, at `35b3bbd8`, three runs each in turn. Its host was busy in the first two. Each store had the four loads in this order, so later rows met a larger one.

| rows a write | nodes with writers | default | fuller fronts |
| --- | --- | --- | --- |
| 100 | 13 | 949, 1,540, 1,743 | 1,620, 2,087, 2,303 |
| 100 | 5 | 1,518, 1,449, 1,791 | 1,300, 1,608, 1,665 |
| 10,000 | 13 | 454, 544, 686 | 699, 636, 792 |
| 10,000 | 7 | 406, 439, 687 | 387, 430, 696 |

**Fewer nodes save a tenth of the fronts' CPU, and give no more cycles.** The prototype's fronts were four times cheaper. Ours need a core on every node at the peak, and [on separate machines](coding-on-separate-machines.md) they need nearly every link too.
Below the peak, gathering would save CPU that nobody wants, and one machine's pause would then hold up all writers. So it is not built.

Fuller fronts gained a sixth to a third here, and nothing on separate machines, where a front that waits for a core is full at 0.7. That wants a better measure of fullness than CPU.
