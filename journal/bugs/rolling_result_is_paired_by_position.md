# A rolling result was paired by position where its labels matched nothing

**Found by** a model that tested the fixes to imports. 0.5.0 has it.

**How it showed.** `groupby(...).rolling(...)` gives rows in the order of the groups. Beside a plain list of ids, or with `on=`, samples got each other's values.

**Cause.** A list has no labels, and `on=` puts its column in the place of the rows' labels.

**Fix.** A Series whose index has runs of groups, and then labels or times, is refused unless something shows that the ids are in that order: another Series has its labels, or the ids are its labels, or each id names its group.

**Cost.** Ids that were in that order, with nothing to show it, are refused too, and need `.to_numpy()`. A column of a frame that is indexed and sorted by speaker and time looks just the same.

**Weighed.** An index with no names, whose last level rises or repeats, is what `concat(keys=)` makes, and is paired by position. So is a Series whose groups were dropped from its index, which looks like a column of a sorted frame.

**Tests.** `test_a_rolling_result_does_not_land_under_other_ids` and the next, in `tests/behaviour/test_callers_data.py`.
