# Removing a row that a revert took recorded nothing

**Found by** a model that tested the importer.

**How it showed.** After an import was reverted, `remove` on that branch counted its row as `unchanged`. The row stayed out under its id, but an import with `--id-column`, or under another path, brought the clip in under a new one.

**Cause.** The commit held neither the ids nor that it was a removal, so the row still looked as if only the revert took it.

**Fix.** `remove` stores the ids that were gone already in a segment of the producer `/removed`. The commit sees it and does not hold it, so merges pass it on, and no cell, count or history changes. The importer asks the index for those ids.

**Rejected.** A second removal in the row's cell would change how restores merge. Doubting every row after a write that counts `unchanged` would refuse ordinary reruns.

**Cost.** Such a `remove` stores a small segment, and an import that meets removed rows makes one more request for them. Earlier releases stored nothing, and `copy` does not send the segment, so run the `remove` again there.

**Test.** `test_a_row_that_is_removed_after_its_revert_stays_out` in `tests/corpus/test_corpus_upgraded_commands.py`.

Format 5 [stores that removal in the cell](../a-withdrawal-is-a-marked-removal.md), and keeps no such note.
