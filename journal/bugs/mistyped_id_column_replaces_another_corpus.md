# A mistyped `--id-column` replaced another corpus's rows

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** With `--replace` and a column that does not exist, rows with the same usual ids took the file's values, with exit status 0.

**Cause.** `corpus/id_columns.py` turned an absent column into the text `None` on both sides, so the rows counted as the same clips.

**Fix.** An absent, null or empty value matches nothing. So a row without the column stops the import, and one without a value is reported, whatever the branch holds.

**Tests.** `test_a_mistyped_id_column_replaces_nothing` and `test_an_empty_id_column_matches_no_row` in `tests/corpus/test_corpus_upgraded_commands.py`.
