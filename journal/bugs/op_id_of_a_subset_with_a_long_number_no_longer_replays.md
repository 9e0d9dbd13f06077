# The op id of a subset with a long number no longer replays

**Found by** a model that tested upgrades before 0.8.0.

**Promise.** Old op ids replay after an upgrade.

**It shows** if a release from 0.4.0 to 0.7.0 ran `pin main v1 --where "x > 0.10000000000000001" --op-id split`. The same command is now refused: the op id "was used before for a different request". That is how `%.17g` prints 0.1. A new pin chooses the same rows as before.

**Cause.** `_literal` in `filters/text.py` now reads such a number as a decimal, so the request has another fingerprint.

**Fix.** The client asks once more with the numbers rounded, and takes that subset only if it has just the rows that the exact filter passes.

**Test.** `test_a_subset_whose_number_was_rounded_replays_if_it_has_the_same_rows`, in `tests/behaviour/test_op_ids_and_types.py`. [The script](scripts/op_id_of_a_subset_with_a_long_number_no_longer_replays.py) first showed it.
