# Two cells that CSV writers make are misread

**Found by** a model that tested the clients.

**It showed** in tables from five writers. A TSV kept the quotes around a cell with a bare CR, with no note. The `-0` that Arrow writes stopped an import.

**Cause.** Neither was among the forms that the importer knows.

**Fix.** Such quotes stop the import until `--quoting` or `--no-quoting` settles them. `-0` is a float.

**Test.** The last two of `tests/corpus/test_corpus_tables.py`.
