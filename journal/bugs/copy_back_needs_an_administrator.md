# A writer could not finish a copy

**Found by** a model that tested the command line.

**How it showed.** With a `write` token, a pin in which a key had a new type failed on every run: "this needs an administrator's token".

**Cause.** A failed attempt on the twin ended with a forced delete of its branch.

**Fix.** A key is detached before it takes another type, so this attempt succeeds. After one that fails, a branch that the token may not delete is left where it is.

**Test.** `test_a_key_can_come_back_with_another_type` in `tests/client/admin/test_copy_as_one_store.py`, and `test_no_way_of_copying_needs_an_administrator` in `test_copy.py` beside it.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
