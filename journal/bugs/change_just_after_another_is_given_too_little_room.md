# A change just after another was allowed with too little room

**Found by** the author of the guard, by reading.

**It showed** as two retirements in a row from one zone, which were allowed though the last machine's disk could not hold all three shares. A node that was still being refilled was underestimated too.

**Cause.** The guard took what an earlier move adds to be there already, and judged the store's size by each disk's share in the oldest layout.

**Fix.** It bounds the store's size from all intact disks. Where a change adds to a share, the disk needs room for all that it lacks. If the two codes differ in cost, that can be too strict by their ratio until the first move has come further.

**Test.** `tests/cluster/map/test_safety.py`.
