# A mistaken extension barred plain values, with no way on

**Found by** a model that tested [the return of hidden tensors](hidden_tensor_returns_in_another_shape.md). No release had it.

**How it showed.** A column got a tensor of the wrong shape. That was reverted, and the right shape was written. Plain lists that were removed or written on a job meanwhile could not be restored or merged, and the clash of types named an extension that they were never given.

**Cause.** Such a value comes with the type under which it was last read.

**Fix.** The refusal says so, and names the ways on: revert the mistake on a fork of the source, or write the values again.

**Rejected.** Forgetting an extension whose commit was reverted. The history is the same where the lists were meant in that shape, and they would then change shape unseen.

**Test.** `test_the_advice_brings_a_plain_value_that_was_last_read_under_a_mistaken_extension` in `tests/behaviour/test_types_follow_contents.py`.
