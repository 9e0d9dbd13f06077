# A rolling result is paired by position where its labels match nothing (open)

**Found by** a model that tested the fixes to imports. 0.5.0 has it.

**How it showed.** `groupby(...).rolling(...)` gives rows in the order of the groups. Beside a plain list of ids, or with `on=`, samples get each other's values.

**Cause.** A list has no labels, and `on=` puts its column in the place of the rows' labels.

**Fix.** None. Refusing every such index would refuse results whose ids were taken in the same order, and the two cannot be told apart.

**Tests.** `test_a_rolling_result_does_not_land_under_other_ids`, an expected failure, in `tests/behaviour/test_callers_data.py`.
