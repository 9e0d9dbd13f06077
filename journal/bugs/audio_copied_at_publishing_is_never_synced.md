# Audio that was copied at publishing was never synced

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** Where folders cannot be renamed, a power cut after an export left its manifest, no mark, and empty clips.

**Cause.** `shutil.move` fell back to a copy, after the sync.

**Fix.** Clips are always renamed one by one, into new folders that are then synced. Nothing is copied.

**Cost.** One rename for each clip, and its path in memory until the end.

**Tests.** `test_where_only_files_can_be_renamed_all_that_is_published_is_synced` in `tests/corpus/test_export_is_right.py`.
