# A rolling result with no names landed under other ids of a Series

**Found by** a model that tested [the rule for grouped Series](grouped_series_lands_under_other_ids.md).

**How it showed.** A Series over unnamed times was grouped by an array and rolled. Beside `df["id"]`, samples got each other's values.

**Cause.** An index with no names was taken for that of `concat`, even beside a Series with one level.

**Fix.** There it counts as grouped, and is refused. It costs a refusal of a `concat` with keys beside such a Series. Beside a plain list it stayed [open](rolling_result_is_paired_by_position.md).

**Since.** [One rule on indexes](../cells-read-back.md#series) has replaced all this, and nothing here is open. Its tests are in `tests/behaviour/test_callers_data.py`.
