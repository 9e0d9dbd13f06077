# A Polars filter with `map_elements` failed for lack of `cloudpickle`

**Found by** a model that tested the clients.

**Cause.** Polars serializes a filter to hand it to our source, and needs `cloudpickle` for a Python function. The `polars` extra did not bring it.

**Fix.** The extra asks for `polars[cloudpickle]`.

**Test.** `test_a_polars_filter_may_call_python`, in `tests/client/reading/test_queries.py`. It is skipped in an environment that was made before this.
