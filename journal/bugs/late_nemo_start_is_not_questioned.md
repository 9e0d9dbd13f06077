# A late NeMo start is not questioned

**Found by** a model that tested the connectors.

**It showed** as a file's beginning stored for a line with a `start`, if none of the first 20 lines had one.

**Cause.** The column was looked for in those lines alone.

**Fix.** Each line is looked at.

**Test.** `tests/corpus/test_parts_against_decoding.py`.
