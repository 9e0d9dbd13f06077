# A hidden tensor returns in another shape (open for an emptied column)

**Found by** a model that tested [the retyping of columns with only nulls](untyped_nulls_refuse_a_merge_one_way.md).

**How it shows.** A plain list is written to a column of 2 by 3 tensors, and its row is removed. The column becomes one of 3 by 2 tensors. The row is restored, and its value has the new shape.

**Cause.** The value is stored without its extension, which only the schema knew. `column_types.may_change` looked only at the values that show.

**Fixed** where nulls keep the column, which no release had. An extension stays if a live segment of the key lacks it. In a row's column it always stays, since removed rows are not live. The cost is a clash of types in one direction of such a merge, as in 0.5.0.

**Open** where the column was emptied, which frees its name. 0.5.0 has that too. The numbers are intact.

**Considered, and not built.** A write could store its values with the column's extension. But a list that was written before the column had one would still lack it, and a job's plain lists would change the trunk's type.
A restore cannot refuse every plain value, since most return to the type that they left. It would need the column's type from when each value last showed, which no revision stores.

**Test.** `test_a_hidden_value_that_was_given_without_its_extension_returns_in_no_other_shape` in `tests/behaviour/test_types_follow_contents.py`. Its emptied cases are expected failures.
