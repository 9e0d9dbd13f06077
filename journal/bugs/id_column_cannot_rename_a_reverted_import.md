# `--id-column` gave no new ids after an import was reverted

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** Every row was left out as removed, and `--replace` brought them back under their old ids. The same look-up took 12 ms for each row that a merge had removed.

**Cause.** A row that a revert took counted as removed under its usual id. The search for a removed row's audio knew better, in its own copy of the look-up. Both asked for a row's history if a merge had taken it.

**Fix.** Both use `Held.withdrawals`, which leaves out rows that only reverts took. A merge that took many rows is followed into its source, whose latest diffs answer for all.
Where history does not give a removed row's value, `--replace` now stops, since the row may be another corpus's.

**Cost.** Rows that were removed long ago, a few at a time, or by both a revert and another write still take a request each.

**Tests.** `test_an_id_column_gives_new_ids_after_a_revert` and the two after it in `tests/corpus/test_corpus_upgraded_commands.py`.
