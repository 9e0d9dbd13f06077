# Two equal `add --nodes` at once counted as one

**Found by** reading, before 0.7.0.

**It showed** as two commands that succeeded, and one command's nodes.

**Cause.** The second took the first for an interrupted run, and resumed it.

**Fix.** A running command holds a lock, and a second is refused.

**Test.** `tests/simulation/test_commands.py`, which also covers retiring a successor that never came.
