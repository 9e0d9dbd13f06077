# A revert left the type that its commit gave

**Found by** a model that tested merges.

**It showed** when a plain writer merged one row whose column was `bool8` into a protected trunk where it was `int8`. Every old value read as a boolean, and still did after a revert.

**Cause.** A type could only widen, or be freed with its last value. Widening did not count as replacing.

**Fix.** If a column still has the type that the reverted commit gave it, the revert sets the narrowest that holds the earlier type and all that shows (`engine/drafting/column_types.py`). That plan rests on no more rows or values arriving, and makes other plans stale.
Giving values an extension type takes the right to replace. Before any plan lands, the values that it stored are checked against its schema.

**Cost.** Such a revert opens the header of each segment of the column.

**Tests.** `tests/behaviour/test_types_follow_contents.py`.
