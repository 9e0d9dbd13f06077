# A small copy read every row of every branch of the target

**Found by** a model that tested the changes to `copy`.

**How it showed.** A second pin of 11 rows took 8.7 s to reach a store with 500,000 rows and 60 branches, if one sample had come and gone since the first. No release had this.

**Cause.** To learn whether the target had that id, the copy streamed a diff from the twin to each head.

**Fix.** It looks the ids up in each head, and in both pins. That still costs two requests for each head.

**Test.** `test_a_withdrawn_sample_is_looked_up_in_the_targets_branches` in `tests/client/admin/test_copy_costs.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
