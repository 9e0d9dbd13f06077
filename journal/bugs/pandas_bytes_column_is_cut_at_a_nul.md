# A DataFrame's column of NumPy's strings was cut at a NUL

**Found by** a model that tested [the fix for arrays](numpy_strings_are_cut_at_a_nul.md).

**How it showed.** A DataFrame or Series of the type `S` was still cut, and `np.char.array` was newly refused. Trying other shapes showed that `{"id": "ab"}` imported the rows `a` and `b`.

**Cause.** That fix looked only at plain arrays in a dict. Arrow reads one text as a list of its letters.

**Fix.** Whatever has such a type goes through Python's objects, and one text in the place of a column is refused.

**Test.** `test_nor_are_they_in_other_wrappings` and the next, in `tests/behaviour/test_callers_data.py`.
