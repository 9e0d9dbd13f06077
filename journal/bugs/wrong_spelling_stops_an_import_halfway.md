# A wrong spelling stopped a correction after part of it was written

**Found by** a model that read the importer. No release had the check.

**How it showed.** `import --replace` with a column `Text` landed its first batches, and stopped at a removed row that had `text`. The branch then had `Text`, so a rerun passed the check, and restored the row with both.

**Cause.** `require_same_spelling` ran on each batch, as it was written.

**Fix.** It runs over the whole corpus before the first write.

**Cost.** A correction that brings a new column reads its manifests once more, if they pass 64 MiB.

**Test.** `test_a_wrong_spelling_for_a_late_row_stops_it_before_any_write` in `tests/corpus/test_corpus_corrections.py`.
