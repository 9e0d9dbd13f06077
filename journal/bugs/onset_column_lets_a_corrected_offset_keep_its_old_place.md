# Another column let a corrected start keep its old place

**Found by** a model that tested the fix which brought half of it. Releases up to 0.5.0 had no such check.

**How it showed.** A row had `offset,duration` and `--whole-recordings`. With a column `onset` anywhere on the branch, a new `offset` was taken and `payload_start` stayed. Another corpus's `offset` hid a new `start` in the same way.

**Cause.** The roles of the time columns were chosen once, from all of the branch's names, and only the first start was watched.

**Fix.** They are chosen for each row, from its old and new values that may be times. Every possible start is watched. An `offset` beside an `onset` is a start too, unless it alone can have given the row's `payload_duration`.

**Cost.** A correction of a row's second start column, or of the `offset` in `onset,offset,duration`, must give `payload_start`.

**Tests.** `test_no_other_column_hides_a_new_start` and the next in `tests/corpus/test_corpus_corrections.py`.
