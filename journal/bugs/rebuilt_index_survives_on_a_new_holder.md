# A wrong index survived its rebuild on a new holder

**Found by** reading, before 0.7.0.

**It showed** in the simulator: a machine that had copied, or was copying, kept those files after their source was rebuilt.

**Cause.** `check` knew only the holders that answered when it began, and a rebuild did not stop a copy.

**Fix.** Every holder that was not tested is rebuilt too, and a rebuild cancels its copying. One that is silent just then is left to the next `check`.

**Test.** `tests/index/test_rebuilding_copies.py`.
