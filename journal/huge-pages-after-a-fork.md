# Huge pages after a fork

**Problem.** A front runs a bytecode in about 80 ns, ten times what a tight loop takes, and its profile is flat. [An earlier test](a-writes-bytes.md#what-failed) had found that huge pages gain nothing on these hosts.
That test was wrong: it chased pointers through 1,024 pages, which all fit the TLB.

| pages | ns a step, in small pages | in huge ones |
| --- | --- | --- |
| 1,024 | 10.2 | 8.2 |
| 4,096 | 32.1 | 18.7 |
| 16,384 | 69.6 | 17.6 |

So a miss costs about 50 ns in a virtual machine. And `smaps` showed that a worker had no huge page left of the 55 MB that it inherits from [the template](forking-the-roles.md): its first write to one splits it. Those pages hold every function, class and module.

**Method.** The fronts of one cluster got different treatments at the same time, and took turns by node. Figures are a front's ms a cycle, in three runs.

| option | six cores, overloaded | 16 quiet cores | |
| --- | --- | --- | --- |
| As it was | 5.22, 5.33, 5.09 | 5.78, 5.65, 4.99 | |
| **`MADV_COLLAPSE` on what was inherited** | 4.58, 4.75, 4.18 | 5.66, 5.30, 4.83 | Kept: 2 to 18% |
| And the interpreter's code copied into huge pages | 4.66, 4.42, 4.85 | 5.53, 5.47, 5.05 | No gain, and it would blind profilers |

With 100 rows it gained nothing (2.46 and 2.30 against 2.45 and 2.23), so it is probably a write's megabytes that empty the TLB.

**The price** is 55 MB of its own for each process that has once used a tenth of a core. Idle ones go on sharing. Kernels before 6.1 lack the call, and stay as they were.
