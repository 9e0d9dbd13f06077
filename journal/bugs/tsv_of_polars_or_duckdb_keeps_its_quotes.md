# A TSV from Polars, DuckDB or Excel kept its quotes as text

**Found by** a model that tested the imports. 0.5.0 has it.

**How it showed.** An empty transcript was stored as the two characters `""`, and `we are #1` with quotes around it, with status 0.

**Cause.** Only a doubled quote, or a separator or line break within quotes, counted as proof of quoting. Those writers also quote an empty cell, a `#` (DuckDB) and a comma (Excel).

**Fix.** A cell of `""` is proof, if every other quote is where a writer would put it. If every quoted cell has a `#`, a comma between tabs, or a space at one end, both readings are possible:
the import stops, and names `--quoting` and `--no-quoting`. Any other quotes are text, as before.

**Cost.** That refusal. A rerun of an earlier import reports the rows that had `""`.

**Test.** The first four of `tests/corpus/test_corpus_dialects.py`.
