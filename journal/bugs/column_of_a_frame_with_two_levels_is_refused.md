# A column of a frame with two index levels was refused beside that frame's ids

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** `{"id": frame["id"].tolist(), "k": frame["k"]}` was refused after `concat(keys=)` of a random split, or after `set_index(["file", "channel"])`. Levels named 0, 3 and 1 raised an `IndexError`. A million grouped rows took five times as long to import.

**Cause.** The check for rolling results guessed from the labels' order and kind. It gave pandas level numbers, which it takes for names, and made a tuple and two sets of words for each row.

**Fix.** Beside a list, only an index that has a name, and none for its last level, counts as grouped. Levels are compared before whole indexes, and a group's words are found once.

**Cost.** Some rolling results are paired by position again: see [that bug](rolling_result_is_paired_by_position.md).

**Since.** [One rule on indexes](../cells-read-back.md#series) has replaced all this, and nothing here is open. Its tests are in `tests/behaviour/test_callers_data.py`.
