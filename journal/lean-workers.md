# A load that can saturate small writes, and the roofline

**Problem.** With writes of 100 rows, the benchmark's workers took 2.1 ms of CPU for a cycle. At 10,000 cycles a second that is 21 cores, so one machine could never show what its servers can carry.

| option | CPU for a cycle | |
| --- | --- | --- |
| The client, in threads | 1.7 ms, and 0.4 to make the data | Stays the default, since it is what users run. |
| A separate program that patches prepared bodies | About a tenth of that, in a prototype | It has no resubmissions or conflicts, and cannot check cells. |
| **The same plan, from an event loop** | 0.6 ms in all | Chosen. |

These are single runs on a busy machine. Data is made for 32,768 rows at a time. The 3% of jobs that have a twist, and any call that fails or takes 1.5 s, go through the client under the same op id.
So the records, the review of the log and the comparison of every cell are those of any run.

Lean workers are dealt to the nodes of the URL, and do not weigh them as the client does. **A change to how clients choose nodes must be measured without `--lean`,** or be taught to it.

0.6.0 gets the same load if `src/hedgerow/bench/` and `src/hedgerow/cli/bench.py` are copied over its own.

## The roofline

For 13 machines of eight cores and cycles of 10,000 rows, calculated from earlier measurements:

| limit | a cycle needs | the cluster has | cycles a second |
| --- | --- | --- | --- |
| CPU, if only the irreducible work is done | 4 ms | 104 cores | 26,000 |
| Disks, with [coded objects](coded-objects.md) | 1.1 MB | about 280 MB/s each | 3,300 |
| Disks, with seven copies | 3.3 MB | the same | 1,100 |
| The leader's loop | 242 µs | 0.7 of a core | 2,900 |
| The queue's loop | 171 µs | 0.7 of a core | 4,100 |

So 2,000 a second allows 36 ms of CPU a cycle with the cores 70% busy, and takes three fifths of what the disks allow. Small writes are bound by the two loops alone, which must fall to 70 µs for 10,000 a second.

## The queue has no hot spot

`benchmarks/landing.py` chains and stages a merge that only adds in 71 µs, on a busy machine. No function takes over a thirteenth of that by itself. `admits` takes a quarter with what it calls, `apply` a fifth, and `stage` a sixth.
Each of the first two looks up the same states and types. A prototype saved 35 µs with a second loop for such merges, which would state the rules of landing twice.
Not yet tried: loading a batch's leaves first, so that the one loop awaits nothing, and joining `admits` with `apply`.
