# A partition by a start stopped an import, with no way to keep it

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** A table with a `duration` under `start_ts=1700000000/` stopped, and the only option that the error named dropped the column.

**Cause.** A folder's start may be the clip's or a date, and its size would be a guess.

**Fix.** It still stops, since there are two readings. The error now names `--times ignore` too, which keeps the column.

**Test.** `test_a_start_that_is_no_clips_can_be_kept` in `tests/corpus/test_corpus_partitions.py`.
