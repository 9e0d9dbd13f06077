# A new path clears times that cut nothing

**Found by** a model that tested the fixes of imports.

**It showed** when a table of `id` and `path` corrected a row that was imported with `--times ignore`. Its `start` and `end` became null. 0.7.0 kept them.

**Cause.** The fix for [a moved clip](moved_clip_keeps_an_omitted_time.md) took every time of a row for one that had cut it.

**Fix.** A line with no start clears only times that are known to have cut the clip. See [the decision](../times-that-nothing-recorded.md).

**Test.** `test_times_that_cut_nothing_outlast_a_new_path`, in `tests/corpus/test_moved_clips.py`.
