# The revert of a merge keeps its extension type

**Found by** a model that tested [the fix for hidden tensors](hidden_tensor_returns_in_another_shape.md), which caused it. No release had it.

**How it showed.** A merge made a string column of nulls a tensor column. It stayed one after the revert, so a removed string could not be restored.

**Cause.** The revert asked `column_types.may_change`, which supposes that any hidden value may rely on the extension.

**Fix.** The revert goes by the values that show. A hidden one [is checked when it returns](hidden_tensor_returns_in_another_shape.md).

**Cost.** A revert that takes back an extension reads the headers of that column's later segments.

**Test.** `test_a_revert_takes_back_the_extension_that_a_merge_gave_to_nulls` in `tests/behaviour/test_types_follow_contents.py`.
