# A lost op record made a replace or a merge fail for good

**Found by** a model that read the code, after [earlier releases were found to lose op records](gc_beside_a_round_forgets_op_ids.md).

**How it showed.** `replace=True` of a removed row raised `AssertionError` if the removal's record was gone. So did a merge whose source had to do with a revert whose record was gone.

**Cause.** Four places took it for granted that a segment's or a revert's op id has a record. And a record that a resubmission had made anew was taken for that of the first run.

**Fix.** A record counts only for the segments that it lists. Without one, `engine/history/descent.py` finds the commit in the history of the refs at hand, as `history` does. If that fails too, the error names the cause.

**Cost.** A search of the history, only where a record is gone.

**Tests.** `tests/simulation/test_lost_op_records.py`.
