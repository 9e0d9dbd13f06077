# A held hint outlived its hearer

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed, and never released. The fronts of a [busy fault run](../faults-in-a-busy-cluster.md) (seed 9071) logged 15 tracebacks, though the run passed.

A busy front holds its announcements for up to 0.125 s. A stand-in for a share of the index may be relieved meanwhile, and a call to a node that holds no index is refused at once. So the timer raised, and the holders later in its list were told only when something else released them.

By reading, it could be worse. A front that had just ceased to be busy released them before a batch of questions, outside the code that passes errors to the askers. Those would never have been answered. That was not seen.

A hint may always be lost, so `Peers.tell` now drops it. `tests/cluster/map/test_index_shares.py` has the case.
