# A hidden tensor returned in another shape

**Found by** a model that tested [the retyping of columns with only nulls](untyped_nulls_refuse_a_merge_one_way.md).

**How it showed.** A plain list was written to a column of 2 by 3 tensors, and its row was removed. The column became one of 3 by 2 tensors. The row was restored, and its value had the new shape. So had a job's plain list that was merged then. Where the column was emptied, 0.5.0 has that too. The numbers are intact.

**Cause.** The value is stored without its extension, which only the schema knew.

**Fix.** History has that schema. `writing/extensions.py` offers, with such a value, the type under which it was last read: in the reverted commit's parent, in the merge's source, or in the last commit that showed its row. Another extension is then a clash of types, and a column with no type gets the old one back.
Where nulls keep a column, `column_types.may_change` also keeps its extension against a merge.

**Rejected.** A write could store its values with the column's extension. But a list that was written before the column had one would still lack it, and a job's plain lists would change the trunk's type.

**Cost.** A restore into a column that is free, or has an extension, looks its rows up once more in each commit that removed them.

**Tests.** `test_a_hidden_value_that_was_given_without_its_extension_returns_in_no_other_shape`, `test_a_plain_value_returns_as_it_was_read_or_as_it_was_given` and the next, in `tests/behaviour/test_types_follow_contents.py`.
