# A copied detach took later work where the value was hidden

**Found by** seed 81 of the search in `tests/client/admin/two_stores.py`.

**How it showed.** A laptop cut a clip again, and detached the old payload's value. The lab then attached that very value. After a copy and a merge it was gone for good, where one store gives a `Conflict`. The same happened if the lab hid its own value, by removing or replacing the row.

**Cause.** A repeated removal is dated at the copy, so [the copy looks for later work itself](copied_revert_undoes_the_labs_later_correction.md). It compared only what the two stores showed.
The first guess was that writes are dated at their copy. That only explains another conflict in the same merge, for which the search passed `prefer="into"`.

**Fix.** The copy also compares the values that stand in the sample's history, each with the payload that it was attached to. It is refused as for a shown value.

**Cost.** For a cell that one store detached and the other wrote later, it reads two more histories, and the payload of each standing write.

**Test.** `test_a_detach_takes_no_later_work_though_the_value_is_hidden`, and the one after it, in `tests/client/admin/test_copy_keeps_pasts.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
