# A node's roles are forked from one template

**Problem.** A restart of all nodes stopped merges for 10 to 16 s, and a `Store` gives up after 60. A node's log showed 6 s between the supervisor's start and the journal's first line, and 1 s from there to a leader.
Each of a node's six or more workers imported the same modules, for about 1 s of CPU. A worker that was restarted also imported whatever was installed by then, so installing a release beside a running node could mix two.

## Options

| option | | |
| --- | --- | --- |
| Each role imports only what it needs | Not tried. NumPy, Arrow, aiohttp and cryptography are 0.4 s of the 0.8, and every role needs them. | Left |
| The supervisor imports everything, and forks | It has threads, a running loop, sockets and the folder's lock when a role must be restarted. glibc's settings for the workers need an `exec`. | Left |
| A template that ends once the roles run | No further process, but a restarted role would import the installed release. | Left |
| A template that is the roles' parent | Simplest. But the disk watch, the usage figures and operators' scripts find the roles among the supervisor's children. | Left |
| A template that forks twice, under a supervisor that is a subreaper | The roles are the supervisor's children, in its process group, and die with it. Their command lines end with the role, as before. | **Kept** |

`CLONE_PARENT` would save the second fork, but a raw `clone` skips the handlers that glibc and Arrow run at a fork.

## Figures

`benchmarks/restarts.py all`: three nodes of one core and four workers share three cores. Times are from the first node's start. Each is three restarts.

| | 0.8.0 | forked |
| --- | --- | --- |
| first merge, s | 5.8, 5.5, 6.3 | 2.6, 2.1, 2.5 |
| `cluster up` returns, with all nodes whole, s | 7.6, 7.1, 7.9 | 4.1, 3.9, 4.2 |
| CPU until then, s | 18.6, 15.9, 19.7 | 6.9, 5.6, 7.1 |
| memory of all processes (PSS), MB | 1,572 to 1,608 | 764 to 804 |

No wait was shortened. What is left is 0.5 s for the supervisor's imports, 0.9 s for the template's, and the election.

**The cost.** A worker's first write to a shared page copies it, and splits its huge page. At 25 cycles a second for 8 s, in turn with 0.8.0, fronts took 9.6, 9.4 and 9.8 ms a cycle against 9.7, 9.0 and 9.1, and the index 4.0, 3.5 and 4.5 against 3.7, 3.1 and 2.8.

## Traps

- **The traffic counts** were a shared mapping that an import made, so all workers would have counted in one. Each now maps a new file at the same address. We looked for others by comparing every module's globals between two interpreters, and by listing the template's descriptors and shared mappings. A test lists the descriptors.
- **Arrow starts a thread** for jemalloc as it loads, though it allocates with mimalloc. The template turns that off.
- **Imports on first use** would still read a later release. The template makes those of hedgerow's own modules, and a test finds any new one. Arrow's own late imports remain.
- **A template that is killed** is replaced by whatever is installed. If that is another release, its workers are refused, and `status` says that the node needs a restart.
- **`rss_bytes`** counts shared pages in each worker, so it does not show the saving. Exact figures would need a walk of every page table.

Timed again for the release, on two cores of a busy machine, the first merge came after 4.2, 4.9 and 4.7 s. Without cached bytecode it took 7.0 to 8.6 s, and 0.8.0 13.8 in one run.
