# A revert takes the lengths that 0.6.0 attached

**Found by** a model that tested the importer.

**It showed** when the merge of an import by 0.6.0 was reverted. A corrected rerun then merged with every length suppressed, or conflicted.

**Cause.** A revert leaves only the lengths that came in their rows' commit, and 0.6.0 attached them in the next one.

**Fix.** The op ids that a process of 0.6.0 drew share their first 16 digits. A length of format 4 stays if the process that stored its row attached it. Releases before 0.6.0 drew every digit, so their lengths are still reverted as any key is.

**Test.** `tests/format/test_stored_reverted_removals.py`, on a store that the command of 0.6.0 wrote.
