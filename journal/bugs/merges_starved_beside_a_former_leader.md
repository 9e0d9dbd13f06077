# Merges starved beside a former leader

**Found by** the unreleased work.

**It showed** as merges of 3 to 4 s after a leader resigned.

**Cause.** A leader that answered that it no longer led was forgotten, with the calls at its queue.

**Fix.** Those calls move on once a successor is found.

**Test.** `test_merges_that_wait_beside_a_leader_follow_its_successor`.
