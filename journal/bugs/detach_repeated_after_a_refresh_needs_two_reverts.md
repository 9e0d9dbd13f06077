# A detach that is repeated after a newer subset needs two reverts (open)

**Found by** a model that tested [detaches after a newer subset](refreshed_subset_takes_what_it_reverted.md), a fix that caused it. No release has it.

**How it shows.** A subset's branch detaches a key without ids, merges a newer subset that brings no value, and detaches again, which removes nothing. The revert of the first restores the values, but the source is refused until the second is reverted too.

**Cause.** The second detach notes the newer source. That is another note, though it missed only the same values.

**Not fixed.** No fix was tried. To skip the note, a detach must compare the key's values in both sources. The fix that caused this stays, since it ends a wrong merge.

**Test.** The expected failure `test_a_detach_that_took_nothing_more_ends_with_the_first`, in `tests/behaviour/test_undoing_across_subsets.py`.
