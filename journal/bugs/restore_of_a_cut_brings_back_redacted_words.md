# The restore of a cut brings back redacted words

**Found by** a model that tested undoing and imports.

**Promise.** A restore starts from the row that the withdrawal took from this branch.

**How it shows.** A fork withdraws a cut, the trunk redacts it, and the fork is merged with `prefer`. `import --restore` of a cut whose supervision omits its text then stores the words from before the redaction, with status 0. In 0.7.0 every restore gave that older row.

**Cause.** `Held.last_seen` reads the parent of the fork's removal, while the engine starts from the row that the trunk lost.

**Fix.** Where a merge brought the removal, the row before that merge counts, if there was one.

**Test.** `test_a_restored_cut_keeps_its_redaction`, in `tests/corpus/test_corpus_after_undoing.py`.
