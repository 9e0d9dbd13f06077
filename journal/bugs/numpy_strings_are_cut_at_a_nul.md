# NumPy's strings were cut at a NUL, and Polars' objects stored as addresses

**Found by** a model that tested the clients, which saw both and wrote no script.

**How it showed.** `np.array` of clips has the type `S`. Each was stored only up to its first zero byte, and an id of the type `U` likewise. A Polars column of the type `Object` was stored as eight bytes of a pointer. Both writes were acknowledged.

**Cause.** That is how Arrow converts them.

**Fix.** Such NumPy columns go through Python's objects, which is slower, and Polars' objects are refused. NumPy itself drops the zeros that end a string, so the store holds what `array[i]` shows.

**Test.** `test_numpy_strings_are_not_cut_at_a_nul` and the next, in `tests/behaviour/test_callers_data.py`.
