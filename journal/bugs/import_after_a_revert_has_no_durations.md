# An import after a revert had no durations

**Found by** a model that tested the importer.

**How it showed.** After a revert or a detach, no clip of the next import got `import/duration`, not even a new one.

**Cause.** One removed value refused the whole attach, and the second attempt held it too.

**Fix.** The second attempt leaves out what is refused, and under `--replace` restores it. That still left the corrected rerun of a reverted job without lengths, so [a revert now leaves them with their audio](../lengths-with-their-rows.md).

**Test.** `test_durations_that_were_detached_keep_no_others_out` in `tests/corpus/test_corpus_two_readings.py`.
