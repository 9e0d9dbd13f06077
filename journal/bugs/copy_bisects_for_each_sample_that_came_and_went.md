# `copy` made a commit for each withdrawn sample

**Found by** a model that tested the changes to `copy`.

**How it showed.** Between two pins, 600 samples were imported, given a key and removed, and then the key was detached. The next copy made 610 commits, and left those ids in the target's files. No release had this.

**Cause.** A detach may name only ids that its branch holds or has removed. The copy found the others by halving the list, and each refusal was saved with an id in it.

**Fix.** It looks the ids up first, which stores nothing. So does the removal of a row that no copy had. That costs up to three more requests for each such write.

**Test.** `test_withdrawn_samples_whose_key_was_then_detached_leave_no_trace` in `tests/client/admin/test_copy_costs.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
