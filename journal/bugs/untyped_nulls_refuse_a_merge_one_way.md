# A column with only untyped nulls refused a merge in one direction

**Found by** a model that tested merges, once. A random search of detaches and types repeated it in about one history in a hundred. 0.5.0 has it too.

**How it showed.** A column's typed values had been detached, replaced or removed, and only nulls of the null type were left. A merge of values of another type into that branch was a clash of types. The merge the other way passed.

**Cause.** The column keeps its type while any row has it. A merge compared that type with only the types of what it adds, and [gave it up](empty_column_refuses_a_merge_one_way.md) only for a column with no value at all.

**Fix.** At a clash, a merge asks which type the values that remain need, and sets that. Its revert takes the type back.

A null that replaced a value also brought that value's type with it, so a merge could clash with itself. It now brings only its own.

**A wrong first try** let a tensor that was stored without its extension take another shape. An extension now gives way only if the column has nothing but untyped nulls, and [no hidden value can rely on it](hidden_tensor_returns_in_another_shape.md).

**Cost.** A merge with a clash reads the headers of that column's segments, up to the first that needs the old type. On a protected branch the change of type takes the right to replace.

**Test.** `test_a_type_that_only_untyped_nulls_are_left_in_refuses_a_merge_in_neither_direction` in `tests/behaviour/test_types_follow_contents.py`. The laws' witness lost its excuse for columns with no value.
