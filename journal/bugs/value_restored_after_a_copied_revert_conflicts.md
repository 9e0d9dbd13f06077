# A value that was written again after a copied revert conflicted

**Found by** a model that tested `copy`.

**It showed** as a `Conflict` in the lab, though the laptop had merged the revert.

**Cause.** The revert arrived as a plain replacement, so the laptop seemed never to have seen the removal.

**Fix.** A value that the sender keeps out is detached before the new one is written. **Cost:** one more write for each such key, which `test_many_commits_take_one_diff_and_send_their_net_change` now lists. A row that it keeps out is likewise removed first, without being withdrawn. Such a detach names the payload, so it spares the values of the row's earlier ones.

**Test.** `test_work_that_saw_a_copied_revert_merges_back` in `tests/client/admin/test_copy_infers_nothing.py`.
