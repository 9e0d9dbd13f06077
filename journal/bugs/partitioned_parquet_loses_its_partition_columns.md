# A partitioned table lost its partition columns

**Found by** a model that tested the imports. 0.5.0 has it.

**How it showed.** `import` or `attach` of a folder that pandas, DuckDB or Spark had partitioned by `split` stored every row without `split`, with status 0.

**Cause.** The values are only in the names of folders, as in `split=train`, and each file was read alone.

**Fix.** `corpus/partitions.py` makes a column of each such folder below the one that holds all that the user named. Its type is settled as for CSV. A file that has the column itself keeps its own.
Folders above are no part of the corpus, since `run=5/manifest.csv` must import as before. If the table lies directly in such a folder, a note says that it gave no column.

**Cost.** A rerun of an earlier import reports its rows as differing. A note names `--replace`, which adds the column, and `--type NAME=skip`. Ids stay as they were.

**Test.** `tests/corpus/test_corpus_partitions.py`.
