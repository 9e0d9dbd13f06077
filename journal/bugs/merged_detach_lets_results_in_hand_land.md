# A detach that came by a merge let the results in hand land

**Found by** a model that tested the record of detaches.

**It showed** as values of the old function on a protected branch, after a fork's detach of them was merged. A rerun kept them.

**Cause.** A result was checked against the detaches of its own line only. A merge of a detach of empty cells did not even count as an undo.

**Fix.** A commit notes the last detach of each line in its history, and a merge takes over the later notes (`engine/notes/detach_notes.py`).
A result is checked against the detaches that the commit it was read from had not had. Walking the history was rejected: each merge of a long job would pay for all the trunk's commits since its detach.

**Cost.** One note for each branch that has detached, kept for good. A merge that brings a detach makes plans in flight start again. See [what that costs](merges_that_bring_a_detach_land_one_at_a_time.md), and [a bug that this fix brought](merged_detach_drops_results_for_rows_it_never_had.md).

**Test.** `test_a_detach_may_come_by_a_merge` and the one after it, in `tests/enrich/test_enrich_and_detaches.py`.
