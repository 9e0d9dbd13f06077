# Dials for a dead machine bury its successor

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed. Two [fault runs](../faults-in-a-busy-cluster.md) of seed 811 failed, because replacing six of 14 machines did not end. All shared seven cores. Merges went on.

Four successors had their predecessors' addresses. Every process keeps dialling a dead machine, and a successor can refuse that only after the handshake.

| | accepted by a successor | by another node | waiting at one port |
| --- | --- | --- | --- |
| `c416c6cd`, in six minutes | 33,000 to 40,000 | 1,100 to 2,200 | up to 1,621 |
| `e033990b`, in three: a refused link rests up to 2 s | 13,000 to 15,000 | 1,700 | up to 1,074 |

So the leader could not reach two successors' journals, they never caught up, and the voters could not change. The first guess was mere starvation, and the second that the rest would be enough.

uvloop accepts one connection in each turn of its loop, and a busy process has few turns. By reading, that makes the queue last: once it is longer than the 4 s that a dial may take, no dial gets as far as being refused, so none rests.

Fronts already take all waiting connections at once (`Acceptor`). The peers' ports now do too (`tests/cluster/replicas/test_crowd_of_dials.py`).

## That was not enough

With that, the same seed on the same cores had at most 13 dials waiting at one look, and the voters changed. **It still failed:** the move ended about 300 s after the last fault, where 120 are allowed, and just after the load had. Meanwhile the cluster made 3,400 dials a second, of which 330 were accepted, and took 20 GB. How much of the delay those cause, and how much is starvation, was not measured.

Dead machines are now [dialled ever less often](../dialling-the-dead.md) (`tests/cluster/replicas/test_redials.py`). The seed then passed, and the move ended 27 s after the last fault. That run had nine cores, so the gain is not all the change's.
