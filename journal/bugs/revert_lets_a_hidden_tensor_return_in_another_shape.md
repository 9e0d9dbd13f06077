# A revert lets a hidden tensor return in another shape

**Found by** a model that tested [the fix for hidden tensors](hidden_tensor_returns_in_another_shape.md). No release had it.

**How it showed.** A column of nulls got a tensor, and then a plain list, whose row was removed. Reverting the tensor gave the column the null type. It took another shape, in which the restored list then read.

**Cause.** A revert that narrowed a type looked only at the values that show.

**Fix.** It asks [`column_types.may_return`](revert_of_a_merge_keeps_its_extension_type.md), and keeps the extension for such a value.

**Rejected.** Keeping it where the column returns to the value's own plain type. One later write would then make a wrong extension permanent. Such a value reads as it was given, and takes a later extension as any plain value does.

**Test.** `test_a_revert_keeps_an_extension_only_if_a_hidden_value_relies_on_it` in `tests/behaviour/test_types_follow_contents.py`.
