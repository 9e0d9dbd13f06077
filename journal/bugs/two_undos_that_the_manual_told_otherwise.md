# Two undos that the manual told otherwise

**Found by** random histories, checked against the manual's table of merges.

**A restored row was suppressed, where the table said conflict.** A job removes a row, the trunk reverts that row's import, and the job reverts its removal and merges. The table spoke of any x that landed after a removal. But the job's revert undid only its own removal, and by law 6 the row stays out until someone restores it from the trunk's revert. Law 8 allows no conflict there. So the product was right, and the table now says "imported or attached".

**A revert was refused for a later removal that did not exist.** The trunk removes a row, a job merges that down, and the job's merge is reverted on the trunk. The refusal is right: the trunk has the withdrawal by its own commit, and by law 2 that ends only through someone who says so of it. Letting it through would also make the trunk's row return by a revert that, made on the job and merged up, is a conflict. But the message was that of another case. It now names the cause, and says to revert the removal itself.

**Tests.** `test_the_revert_of_a_removal_does_not_undo_the_revert_of_the_import` and `test_nor_does_the_trunk_by_reverting_that_merge`, in `tests/behaviour/test_anothers_withdrawal.py`.
