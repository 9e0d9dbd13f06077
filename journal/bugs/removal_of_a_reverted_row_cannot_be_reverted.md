# The removal of a reverted row could not be reverted

**Found by** a model that tested [the record of such removals](removal_of_a_reverted_row_records_nothing.md). No release had it.

**How it showed.** An import was reverted, one of its ids was removed by mistake, and that was reverted too. An import with `--id-column` still left the clip out, and reported it.

**Cause.** The removal only marks a segment as seen, which nothing clears.

**Fix.** The revert of the removal, or of the merge that brought it, notes that the segment is taken back (`writing/repeated_removals.py`). Merges pass the note on, and a revert of the revert ends it.

**Cost.** A revert reads the log's entries of the segments that its commit saw and did not hold.

**Test.** `test_the_removal_of_a_reverted_row_lasts_while_it_stands` in `tests/corpus/test_corpus_upgraded_commands.py`.
