# A named range index was newly refused

**Found by** a model that read [the fix that stores such an index](named_pandas_index_is_dropped.md). No release had it.

**It showed** in two programs that had worked. `enrich` refused a result whose index had a name that was no key. And a write that 0.5.0 had made gave `OpIdReused` when it was resubmitted.

**Cause.** The index had become a column: one too many for `enrich`, and part of the request's hash.

**Fix.** `enrich` drops an index that is neither `id` nor a key. After `OpIdReused`, a write is sent as earlier releases sent it, and the answer counts only if the commit is older than format 4. Its rows still lack that column.

**Test.** `tests/behaviour/test_callers_data.py`.
