# A sorted frame with numbered ids was refused

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** A column of a sorted or shuffled frame was refused beside a list of ids from 0 on.

**Cause.** Its row labels were taken for the ids in another order.

**Fix.** An index with no name that has 0, 1, 2 and so on, in any order, only numbers the rows. So a Series that really is indexed by such ids, with no name and beside a plain list, is paired by position, as in 0.5.0.

**Test.** `test_the_row_numbers_of_a_sorted_frame_are_no_ids` in `tests/behaviour/test_callers_data.py`.
