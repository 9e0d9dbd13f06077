# A rolling result was paired by position where its labels matched nothing

**Found by** a model that tested the fixes to imports. 0.5.0 has it.

**How it showed.** `groupby(...).rolling(...)` gives rows in the order of the groups. Beside a plain list of ids, or with `on=`, samples got each other's values.

**Cause.** A list has no labels, and `on=` puts its column in the place of the rows' labels.

**Fix.** A Series whose index has runs of groups is refused if the index has a name and its last level has none, or if it has a name and stands beside a Series with one level. It passes if something shows that the ids are in that order: another Series has its labels, or the ids are its labels, or each id names its group.

**Cost.** Ids that were in that order, with nothing to show it, are refused too, and need `.to_numpy()`. A column of `concat(keys=, names=["split"])` looks just the same. Checking that a million ids in a list name their groups takes 1 to 4 s.

**What failed.** The first fix also refused indexes with no names, or with all, beside a list. That met ordinary frames: a random split under `concat(keys=)`, and `set_index(["file", "channel"])`.

**Left open then.** Beside a list of ids, a rolling result is paired by position if its groups were dropped from its index, if no level has a name, or if the last has one (`on=`, or a frame with a named index). Each looks like a column of the ids' own frame.

**Since.** [One rule on indexes](../cells-read-back.md#series) has replaced all this, and nothing here is open. Its tests are in `tests/behaviour/test_callers_data.py`.
