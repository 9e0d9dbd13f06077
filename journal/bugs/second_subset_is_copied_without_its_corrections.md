# A second subset was copied without its corrections

**Found by** a model that tested the changes to `copy`.

**How it showed.** The lab sent the same filter's rows each week, and never a whole pin. On the laptop's branch of the first, a merge of the second kept a detached value with no word, and conflicted over a corrected one.

**Cause.** A copy built only on an ancestor of the pin, and an earlier subset is none.

**Fix.** With no such ancestor, it builds on the latest subset of an ancestor that was sent and shares rows with the pin. That stands in for its source, as a twin does for an older job's base.
Finding it reads the ids of the pin for each subset that is tried. Such a copy may now be refused as any other that has a twin. It also descends from the earlier copy, so a branch that reverted the merge of that refuses it, where one store takes it.

Rows that the target got only with another subset were still sent as new. That subset's copy is now merged in, after the commits of its corrected rows have been repeated on it. A first version skipped a subset with no correction since, and so lost the earlier ones that it held.
That costs a look-up of the ids of each subset, or of the pin's if it is a subset too, and the log, a merge and a digest for each subset that alone brought some row.

**Test.** `test_a_later_pin_corrects_the_copy_of_an_earlier_subset` and `test_a_later_pin_corrects_the_copies_of_two_subsets` in `tests/client/admin/test_copy_of_subsets.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
