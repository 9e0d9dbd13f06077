# The restore of a cut undoes a fork's redaction

**Found by** a model that tested undoing and imports.

**Promise.** A restore starts from the withdrawn row, with any correction that came with the withdrawal.

**How it shows.** A fork redacts a Lhotse cut, removes it, and is merged. `import --restore` of a cut whose supervision omits its text then stores the words from before the redaction, with status 0.

**Cause.** After a merge, `Held.last_seen` always takes the target's row. The engine takes the source's if that corrected it.

**Fix.** At first the importer mirrored the engine's rule. It still took words from a reverted cut, and from a reverted restore. Now it asks the engine for the row, by `TraceRemoved`.

**Test.** `tests/corpus/test_corpus_restoring_a_forks_cut.py`. [The script](scripts/restore_of_a_cut_undoes_a_forks_redaction.py) first showed it.
