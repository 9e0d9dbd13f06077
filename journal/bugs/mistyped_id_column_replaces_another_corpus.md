# A mistyped `--id-column` replaced another corpus's rows

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** With `--replace` and a column that does not exist, rows with the same usual ids took the file's values, with exit status 0.

**Cause.** `corpus/id_columns.py` turned an absent column into the text `None` on both sides, so the rows counted as the same clips.

**Fix.** An absent, null or empty value matches nothing. So a row without the column stops the import, and one without a value is reported, whatever the branch holds.
NeMo, WebDataset and exports had reported each row of such a file, and imported the other files. They now stop too, if no row of a file has the column.

**Tests.** `test_a_mistyped_id_column_replaces_nothing` and the two after it in `tests/corpus/test_corpus_upgraded_commands.py`.
