# Withdrawal from a third store is lost unreported

**Found by** a model that tested the clients.

**Promise.** A copy that cannot carry a withdrawal names it, with status 1, and `copy` refuses work whose removals may have been lost on the way.

**How it shows.** The lab copies `v1` to a team. The team pins a subset of it, or its own work on it, or just gives it a second name, and copies that pin to a laptop. The laptop removes a sample, detaches a value, and copies its pin straight to the lab.
The copy ends with status 0 and no `left_behind`. Its merge succeeds, and the lab keeps both the sample and the value.
In the other direction, from the lab straight to the laptop, the withdrawal is named, but the detach is lost without a word.

**Cause.** The laptop and the lab have no twin, so this is a first copy. `left_behind.find` then looks only in pins that are twins or copies, and passes over the receiver's own, such as `v1`.
`twins.message` takes its origins from the named pin alone, so a second name for a copied commit, or a subset of one, forgets where it came from.

**Fix.** If the sender has a copy with no twin in the receiver, all the receiver's pins are searched for the withdrawn ids: one by a scan, and the others by diffs. [Detaches are named too](copy_leaves_a_detach_behind_unreported.md).

**Test.** `test_a_withdrawal_that_returns_by_another_way_is_named` in `tests/client/admin/test_copy_infers_nothing.py`. [The script](scripts/withdrawal_from_a_third_store_is_lost_unreported.py) first showed it.
