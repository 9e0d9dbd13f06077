# A reverted merge ends a withdrawal that 0.6.0 noted

**Found by** a model that tested undoing and imports.

**Promise.** The revert of a merge ends no withdrawal that another branch has by its own route.

**How it shows.** Under 0.6.0, a trunk reverts a row and then removes its id. An older fork now merges the trunk, reverts that, and is merged. The row returns to the trunk with no conflict. Release 0.7.0 does the same. If a later release made the removal, the merge is refused.

**Cause.** All noted withdrawals were read as one, with the time 0, so no route to any of them could be found. And a revert only turned its notes off, on every branch that merged it. So a restore also answered a note that it never saw.

**Fix.** Each note is a withdrawal with its own name and time. A revert stores its end in the cell, as for any other, and turns no switch.

**Test.** `tests/format/test_stored_notes_are_renewed.py`.
