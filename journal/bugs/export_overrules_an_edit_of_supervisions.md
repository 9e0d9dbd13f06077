# An export overrules an edit of `supervisions`

**Found by** the model that listed the known bugs.

**It showed** when a name was redacted from the `supervisions` of a cut, and not from its `text`. The export had the name in both, with no note.

**Cause.** Any difference between the two is taken for a correction of `text`.

**Fix.** None yet. **Open.**

**Test.** `tests/corpus/test_export_of_edited_supervisions.py`, an expected failure.
