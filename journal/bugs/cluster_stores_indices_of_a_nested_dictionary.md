# A cluster stored the indices of a dictionary of a dictionary

**Found by** a model that tested errands with generated tables. 0.5.0 has it.

**How it showed.** `[900, 800, 700]`, as `dictionary<dictionary<int32>>`, was acknowledged and read back as `[2, 1, 0]`.

**Cause.** Arrow's streams leave out the inner dictionary. Requests to a cluster, errands, and the copy of an `enrich` function's result all go through one.

**Fix.** The client decodes a column that has a dictionary anywhere inside another (`client/tables.py`). If such a column is invalid or too large, the client refuses it. It used to send it as it was for the store to refuse, where an index that is out of range would pass for a value.

Arrow pickles a filter through such a stream too, so `isin` with such values matched their indices, in a folder as well. Only that pickle shows an expression's values, so such a filter is refused (`filters.frozen`).

**Cost.** Such a column travels expanded.

**Test.** `tests/behaviour/test_nested_dictionaries.py`.
