# A copied restore conflicts with the copied removal

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** With no work in the receiver, no merge of successive copies conflicts.

**It shows** when a row is copied, corrected and removed, copied, restored as it first was, and copied. The third merge says that the row "was removed on one side, and written on the other since". In one store the same pins merge. Release 0.7.0 does the same.

**Cause.** Not traced. The receiver removed the first row and the sender the second, so `Base.of` probably takes the removal for one that the sender has not seen, and sends the sample as new.

**Fix.** That was the cause. If the sender's twin has withdrawn the id too, the receiver's removal counts as seen.

**Test.** The last in `tests/client/admin/test_copy_infers_nothing.py`. [The script](scripts/copied_restore_conflicts_with_the_copied_removal.py) first showed it.
