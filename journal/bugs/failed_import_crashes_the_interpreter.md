# An import that fails can crash the interpreter

**Found by** the seeded property of faulty sources, in one full run of the tests.

**It showed** as a segmentation fault. A read from a bucket failed, and the import ended while other threads were still copying files.

**Cause.** Those threads note each source's version in a `Lookup`, whose SQLite connection the import closed under them. Python's `sqlite3` does not guard against that.

**Fix.** A `Lookup` has one lock for its statements and its end, in place of the one that a caller kept for statements alone. A late thread gets an error that nobody awaits. The catalog already waits for its thread before it closes.

**Test.** `tests/corpus/test_lookup.py`.
