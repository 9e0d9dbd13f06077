# A revert lets a hidden tensor return in another shape

**Found by** a model that tested [the fix for hidden tensors](hidden_tensor_returns_in_another_shape.md). No release had it.

**How it showed.** A column of nulls got a tensor, and then a plain list, whose row was removed. Reverting the tensor gave the column the null type. It took another shape, in which the restored list then read.

**Cause.** A revert that narrowed a type looked only at the values that show.

**Fix.** At first the revert kept the extension for such a value, which [outlasted the value's own revert](two_reverts_leave_an_extension_type.md). Now [the restore brings it back, or is refused](hidden_tensor_returns_in_another_shape.md).

**Test.** `test_a_hidden_value_brings_back_the_extension_that_a_revert_took` in `tests/behaviour/test_types_follow_contents.py`.
