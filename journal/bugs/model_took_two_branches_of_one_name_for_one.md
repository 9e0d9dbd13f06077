# The model took two branches of one name for one

**Found by** the fault test, with seed 811 for 480 s. The product was not at fault.

**It showed** as a violation: a revert of a merge was a `Conflict` that the model did not allow. A branch had withdrawn the id and was deleted. Another of its name brought that withdrawal in the merge, and the trunk then got it from elsewhere too.

**Cause.** `undoing.md` says that such a revert speaks only for the merged branch. The store tells two branches of one name apart, but the model knew only the name, so it would have let the revert end another's withdrawal.

**Fix.** The model's routes tell them apart too. So it now demands the `Conflict`.

**Test.** `test_reused_names.py`. The calls of that run's arena were judged again, and passed.
