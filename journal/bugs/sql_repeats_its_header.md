# `sql` repeated its header every 10,000 rows

**Found by** a model that tested the product, as a lead.

**How it showed.** A script that read the plain output took the further headers for rows. `--json` was right.

**Cause.** Each batch of the answer was printed as a table of its own.

**Fix.** Only the first has a header. Columns are still aligned within each batch, so that the answer need not fit in memory.

**Test.** `test_a_long_answer_has_one_header` in `tests/cli/test_cli_column_names.py`.
