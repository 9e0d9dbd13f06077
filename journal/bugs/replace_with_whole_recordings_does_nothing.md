# A rerun with `--replace --whole-recordings` did nothing

**Found by** a model that tested [the fix for repeated paths](correction_gives_a_clip_all_channels.md), which caused it. No release has it.

**How it showed.** It said "2 unchanged", and kept the clips.

**Cause.** The line's `payload_start` was read only if the branch had that column, so the line seemed to have no times.

**Fix.** It is always read. That costs nothing.

**Test.** `test_a_rerun_with_whole_recordings_replaces_the_clips` in `tests/corpus/test_corpus_dumps.py`.
