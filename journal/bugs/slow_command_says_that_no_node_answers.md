# A slow command said that no node answers

**Found by** a fault run in declared zones, on starved cores.

**It showed** as `cluster add` failing beside running nodes.

**Cause.** The command gave its first calls one second, handshakes included.

**Fix.** If nobody answers in that time, it asks again and waits ten.

**Test.** `tests/cluster/node/test_folders_of_operators.py`.
