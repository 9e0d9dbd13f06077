# The revert of a copy took the lengths of a corrected import

**Found by** a model that tested `copy`.

**It showed** as corrected rows with no `import/duration`.

**Cause.** A copy attached lengths as any key, and a revert spares only those that came with their rows.

**Fix.** A copy sends them with their rows, as an import does.

**Test.** `test_lengths_travel_with_their_rows` in `tests/client/admin/test_copy_infers_nothing.py`.
