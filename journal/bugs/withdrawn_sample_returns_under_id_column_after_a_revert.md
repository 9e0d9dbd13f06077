# A withdrawn sample returned under `--id-column` after a revert

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** A job removed a clip, the import was reverted, and the job was merged. An import with `--id-column` brought the clip back under a new id, if it had over 16 rows. The search for a removed row's audio had the same blind spot.

**Cause.** The bulk look-up went by first-parent diffs, where a removal of a row that is gone already loses nothing.

**Fix.** A row counts as only reverted if no other write in the whole log, merged commits included, removed it. If the log is not read to its end, each row's history is asked for.

**Cost.** After a revert, such an import reads the log and the diffs of its removals, and holds their ids. That is bounded at about the cost of a request for each row.

**Test.** `test_a_removal_that_is_merged_after_a_revert_keeps_its_row_out` in `tests/corpus/test_corpus_upgraded_commands.py`.
