# A pin within the limits could not be copied

**Found by** a model that tested the documented promises.

**How it showed.** `copy` refused a name of over 494 bytes, and a producer with over 4,096 keys.

**Cause.** The branch's name added 18 bytes to the pin's, and all of a producer's keys, or all row columns, went in one write.

**Fix.** The branch's name is shortened, so a token's `copy/NAME/*` does not match it at such lengths. Keys go in groups. Wide rows go without their null columns, in halves until they fit.

**Test.** `test_a_long_name_and_more_columns_than_one_write_takes` in `tests/client/admin/test_copy_as_one_store.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
