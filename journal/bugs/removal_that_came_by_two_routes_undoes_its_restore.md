# A removal that came by two routes undid its restore

**Found by** a model that tested the changes to `copy`.

**It showed** when a removal reached the lab directly, and also by way of a store in which someone had restored the row. The second merge removed it again.

**Cause.** A repeated removal was named after the source's commit, even if that was itself a repeat. So the two had different names, and the restore ended only one.

**Fix.** A repeat's message names the commit that first made the removal, and every further copy takes the name from that. It costs nothing.

**Test.** `test_a_removal_that_comes_by_two_routes_is_made_once` in `tests/client/admin/test_copy_finds_twins.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
