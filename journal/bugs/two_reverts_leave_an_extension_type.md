# Two reverts left an extension type

**Found by** a model that tested the reverts of types. 0.5.0 has it too, and [a fix for hidden tensors](revert_lets_a_hidden_tensor_return_in_another_shape.md) brought it back.

**How it showed.** A column of nulls got a tensor and then a plain list. Both were reverted, and the column still refused a tensor of another shape.

**Cause.** The reverted list could be restored, so it kept the extension, as a hidden one did.

**Fix.** [The restore now looks up the type](hidden_tensor_returns_in_another_shape.md) under which the value was last read, so a revert keeps no extension for what does not show.

**Test.** `test_the_reverts_of_both_values_take_the_extension_back`, in `tests/behaviour/test_types_follow_contents.py`.
