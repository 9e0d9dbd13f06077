# After a key was computed again, `copy` cost rows times commits

**Found by** a model that tested the changes to `copy`.

**How it showed.** A key was computed in batches, detached and computed again. The next copy took 11 s for 60,000 rows, and 91 s for 240,000. No release had this.

**Cause.** Every sample's commits were repeated, and each diff of each commit hashed all the ids anew. So did a subset's ids, and the check that a restore was meant.

**Fix.** A long list is hashed once, and shared (`Among`). It is held in memory as a Python set. The commits are still repeated, so the copy is slower than 0.5.0's, which sent only the net difference in under a second. On a busy machine, the two sizes now take 7 and 30 s of CPU.

**Test.** `test_a_recomputed_key_does_not_cost_all_its_ids_for_each_commit` in `tests/client/admin/test_copy_costs.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
