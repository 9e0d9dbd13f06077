# Removing a row that a revert took records nothing (open)

**Found by** a model that tested the importer.

**How it showed.** After an import is reverted, `remove` on that branch counts its row as `unchanged`. The row stays out under its id, but an import with `--id-column`, or under another path, brings the clip in under a new one.

**Cause.** The commit holds neither the ids nor that it was a removal, so the row still looks as if only the revert took it.

**Why it is open.** The importer has nothing to read. It could doubt every row after any later write that counts something as `unchanged`, but each retry and rerun is such a write, so ordinary imports would be refused. That was rejected. The fix belongs in the engine, which would write a second removal over a revert's. That changes what `remove` counts and how it merges, and was not tried, for lack of time to test it.

**Test.** The expected failure in `tests/corpus/test_corpus_upgraded_commands.py`.
