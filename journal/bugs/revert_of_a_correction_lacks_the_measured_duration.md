# The revert of a correction lacks the measured duration

**Fixed since** by [corrections without guesses](../corrections-without-guesses.md). Nothing is detached: a row's place is part of its payload, so the revert of the commit that moved it brings back all its keys. The new length [lands in that commit](../lengths-with-their-rows.md). `test_the_revert_of_a_move_brings_back_the_keys`, in `tests/corpus/test_corpus_places.py`, replaces that test. What follows is of 0.6.0.

**Found by** a model that tested the fix for a stale `import/duration`, which caused it.

**How it showed.** A correction made a whole file a part of a recording. After the revert of its last commit, the row had no `import/duration`.

**Cause.** That key is detached by an earlier commit, which the report does not name.

**Fix.** None was tried. Undoing the detach would bring back a wrong duration, which is worse than a missing one.

**Test.** `test_the_revert_of_a_correction_brings_back_the_measured_duration`, in `tests/corpus/test_corpus_dumps.py`, is expected to fail.
