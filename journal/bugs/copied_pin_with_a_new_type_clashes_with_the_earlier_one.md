# A copied pin with a column's new type clashes with the earlier one (open)

**Found by** a model that made the tests of leaks merge their pins.

**It shows** when the only rows with some column are removed, new rows bring it with another type, and both pins are copied. The later pin's merge into a branch of the earlier one is a `Conflict` of types. One store merges it.

**Likely cause.** A first copy writes all rows with all columns, so the rows that stay keep the column in its old type.

**Way round.** Branch from the new pin. No fix was tried.

**Test.** The expected failure `test_the_laptop_is_right[a_columns_new_type]` in `tests/client/admin/test_copy_differs_from_one_store.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
