# INT96 timestamps in Parquet wrapped around

**Found by** a model that tested the imports. 0.5.0 has it.

**How it showed.** In a file as Spark or Hive writes it, 9999-12-31 was stored as 1816-03-29, with status 0.

**Cause.** Arrow reads them as nanoseconds, which span the years 1677 to 2262, and does not check.

**Fix.** `corpus/formats/int96.py` reads such columns in both units first. A file with a time beyond those years is read in microseconds, or refused if it has nanoseconds too. Others keep their type.
If only some shards need microseconds, or the branch's column has nanoseconds, the import stops. That stop came after the first writes, for any timestamps of two units, and now comes before.

**Cost.** Those columns are read twice more in each pass. `--type COLUMN=text` takes shards that differ.

**Test.** The first three of `tests/corpus/test_corpus_other_writers.py`.
