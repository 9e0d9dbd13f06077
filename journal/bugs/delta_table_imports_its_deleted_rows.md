# A Delta Lake folder was imported with its deleted rows

**Found by** a model that tested the imports, as a lead with no script.

**How it showed.** Every Parquet file of the folder was read, whatever the log beside them says. The tests make such folders by hand: no table of the real tools was tried.

**Cause.** Delta Lake, Hudi and Iceberg keep the files of deleted and outdated rows. Only their logs say which files count.

**Fix.** The import of a folder stops if its Parquet files lie under such a log. `--skip` with the log's folder reads every file, and files that are named are read as before.

**Cost.** A table that was only appended to needs that option too.

**Test.** `test_a_table_whose_log_says_which_files_count_is_refused` in `tests/corpus/test_corpus_other_writers.py`.
