# A raced merge counted a copy as `unchanged`

**Found by** models that made raced merges again one at a time. A simulation of such races repeated it in 1 of 640 histories.

**It showed** as an `unchanged` that was higher than that of the same merge, made alone on the same parent. Contents agreed.

**Cause.** A copy of a value counts only if the target has not seen the original's segment. That was no premise of the plan, so another merge could bring the original first.

**Fix.** The plan watches that segment. Such a merge is now planned again when it is overtaken so.

**Not repeated.** A report of a `removed` that differed, where a detach raced an attach. After the fix, 2,600 histories with detaches, removals and `prefer` had no count that differed.

**Test.** `tests/behaviour/test_counts_of_raced_merges.py`.
