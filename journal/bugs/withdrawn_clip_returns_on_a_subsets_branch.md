# A withdrawn clip returned on a subset's branch

**Found by** a model that tested [the removal of reverted rows](removal_of_a_reverted_row_records_nothing.md). In 0.5.0 the clip returns there under its old id.

**How it showed.** A clip was removed, and a subset was pinned. On a branch of that, an import with `--id-column` brought the clip in under a new id.

**Cause.** A subset holds nothing of an id that was removed before it. Writes ask the subset's source, but the importer asked only the branch.

**Fix.** For an id that the branch neither has nor has removed, `corpus/held.py` asks the subset's source, and reads the removal from its history. That also serves the search for removed rows under other paths.

**Cost.** An import that looks for removed rows makes one more request. On a subset's branch it looks the ids up again in each source.

**Test.** `test_a_clip_that_was_withdrawn_before_a_subset_stays_out_of_its_branches` in `tests/corpus/test_corpus_upgraded_commands.py`.
