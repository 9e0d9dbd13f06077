# Typed nulls of rows refused a merge

**Found by** a model that made the tests of leaks merge their pins.

**How it showed.** The only rows with some column were removed, new rows brought it with another type, and both pins were copied. The later pin's merge into a branch of the earlier one was a `Conflict` of types. One store merges it.

**Cause.** A copy writes all rows with all columns, so the rows that stay keep a null of the old type.

**The first fix** let such a row give way to the equal one that the later copy stores again. A model that tested it corrected another column of that row in the receiver. No equal row came, and the clash was back, in both directions.

**Fix.** Reading takes a row's null of any type as the schema's. So in a merge the column gives way on the side that has only nulls, and no row moves. The rows are read only if the types clash.

**A restore** of such rows, after the column had gone with its last row, offered each row's stored type, and two of them clashed. Now it offers untyped nulls where its rows' types clash.

**Tests.** `tests/behaviour/test_types_follow_contents.py` and `tests/simulation/test_type_races.py`.
