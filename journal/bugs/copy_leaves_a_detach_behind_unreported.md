# A copy left a detach behind, and said nothing

**Found by** a model that read the manual (W3).

**It showed** when a branch from before the first copy detached a value and was copied. Its merge succeeded, and the receiver kept the value.

**Cause.** A copy builds only on pins that it grew from. It looked in the others for withdrawn samples, but not for detached values.

**Fix.** For each other pin, it finds the values that the pin has undone, or replaced and then undone, and that the copy has not. It names them, with status 1. They are listed apart from the withdrawn ids, which programs remove. A first version also named a value that the other pin had restored since; its history is now asked. **Cost:** if there is such a pin, one look-up for each value that the copied pin lacks.

**Test.** `test_so_is_a_detach_that_cannot_be_carried` and the next, in `tests/client/admin/test_copy_infers_nothing.py`.
