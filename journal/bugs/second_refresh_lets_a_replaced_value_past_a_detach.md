# A second newer subset lets a replaced value past a detach (open)

**Found by** a model that tested [detaches after a newer subset](refreshed_subset_takes_what_it_reverted.md). 0.5.0 has it too.

**How it shows.** A subset's branch merges two newer subsets, and detaches a key without ids. The trunk replaced a value of a row left out between the two. A job from the time of the first brings the replaced value.

**Cause.** Only the newest source is noted, and a note matches only its very value. `writing/revivals.py` looks for replaced values only in the source of the branch's own subset.

**Not fixed.** No fix was tried. To note every source makes each detach and later merge grow with the number of subsets. To hold merges to the newest source's past is a new refusal, also where nothing was detached.

**Test.** The expected failure `test_a_detach_covers_each_newer_subset`, in `tests/behaviour/test_undoing_across_subsets.py`.
