# A Delta Lake partition in a bucket brought deleted rows

**Found by** a model that tested imports.

**How it showed.** Naming `table/split=train` imported a file that the table's log had removed.

**Cause.** The mirror of a bucket had only what lay beside or below what was named, and the rest counted as absent. The mark of an unfinished export was missed likewise.

**Fix.** Both looks ask the bucket.

**Cost.** Three listings for each folder at or above a Parquet file. A log that the credentials may not list stays unseen, as on a disk.

**Test.** `test_a_mark_outside_what_is_named_is_seen`, in `tests/corpus/test_corpus_faulty_sources.py`.
