# A deep expression as a column ends the process

**Found by** a model that tested the last fixes of resumes and filters.

**It showed** as a segmentation fault in `to_dataset().to_table(columns={...})`, with an expression 30,000 calls deep. As a filter it is refused.

**Cause.** The scanner copies its columns with `deepcopy`, on the caller's stack, before it checks their depth.

**Fix.** Each column's expression is checked as a filter is, before it is copied.

**Test.** `tests/client/test_plain_errors.py`, and `scripts/deep_expression_as_a_column_ends_the_process.py`
