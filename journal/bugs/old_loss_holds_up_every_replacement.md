# An old loss had to be accepted again whenever a dead machine left

**Found by** the author of the roll call, by reading.

**It showed** as a replacement that never ended, and blamed its leaver for objects that were given up long before.

**Cause.** Nothing recorded what `accept-loss` had accepted.

**Fix.** The map notes it, and forgets each object that is back or deleted. That is a new field, of up to 13 KB.

**Test.** `tests/simulation/test_commands.py`.
