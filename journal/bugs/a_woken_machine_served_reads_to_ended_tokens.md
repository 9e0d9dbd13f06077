# A woken machine served reads to ended tokens

**Found by** the model that fixed its writes, by reading.

**It showed** as reads by a commit's id that a revoked token could make for 2 s after a suspension.

**Cause.** Only a call to a member shows the suspension, and those reads make none.

**Fix.** The front [asks first](../noticing-a-suspension.md#reads), which costs a round trip.

**Test.** `test_a_front_that_has_slept_serves_no_read_by_its_old_list_of_tokens`.
