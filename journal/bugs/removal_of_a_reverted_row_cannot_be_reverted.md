# The removal of a reverted row could not be reverted

**Found by** a model that tested [the record of such removals](removal_of_a_reverted_row_records_nothing.md). No release had it.

**How it showed.** An import was reverted, one of its ids was removed by mistake, and that was reverted too. An import with `--id-column` still left the clip out, and reported it.

**Cause.** The removal only marks a segment as seen, which nothing clears.

**Fix.** The revert of the removal, or of the merge that brought it, takes it back. Format 4 kept a note of that. Now it is [part of the cell](../a-withdrawal-is-a-marked-removal.md).

**Test.** `test_the_removal_of_a_reverted_row_lasts_while_it_stands` in `tests/corpus/test_corpus_upgraded_commands.py`.
