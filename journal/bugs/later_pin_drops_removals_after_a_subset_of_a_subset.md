# A later pin dropped removals after a subset of a subset

**Found by** a model that tested the changes to `copy`.

**It showed** when a laptop had got a filtered pin of a filtered pin. The lab's next pin merged there without its removals and detaches.

**Cause.** A subset stood in for its parent only. That was another subset, and no ancestor of the next pin, which so went whole.

**Fix.** The search goes on through the subsets above. It costs a read of the log for each.

**Test.** `test_a_later_pin_corrects_a_subset_of_a_subset` in `tests/client/admin/test_copy_finds_twins.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
