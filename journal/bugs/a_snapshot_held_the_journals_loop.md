# A snapshot held the journal's loop

**Found by** the unreleased work.

**It showed** as holds of up to 1.4 s with 500,000 keys.

**Cause.** Its receiver made the map in one step, and copied it in another.

**Fix.** Each page goes into the map as it arrives.

**Test.** `tests/cluster/journal/test_failing_members.py`.
