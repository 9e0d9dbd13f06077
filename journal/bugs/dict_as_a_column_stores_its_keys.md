# A dict in the place of a column was stored as its keys

**Found by** a model that tested [the refusal of one text](pandas_bytes_column_is_cut_at_a_nul.md).

**How it showed.** A `fn` that returned `{"id": ids, "text": {id: text}}` stored the ids as transcripts. A set was paired in any order, a `bytearray` became a row for each byte, and `Series.array` was still cut at a NUL.

**Cause.** Arrow iterates whatever it is given.

**Fix.** Beside other columns, a mapping or set is refused, as bytes of any kind are. Ids alone may still be one.

**Test.** `test_nor_is_a_dict_one_of_its_keys` in `tests/behaviour/test_callers_data.py`.
