# Thousands of keys, or a shuffled attach of millions of rows, froze a front

**Found by** a model that tested the limits.

**How it showed.** With 4,096 columns and 4,096 keys replaced, `history` and `diff` got no answer in 60 s. When that was repeated on three nodes, `history` froze each front in turn for 3 to 4 s.
A shuffled attach froze one for 9 s with 50 million rows, and for 3 s with 20 million.

**Cause.** With everything cached, the loops over keys never waited, so the front gave no sign of life. Its client left, and started again on the next. An attach looked up and sorted all its addresses in one step.

**Fix.** Loops over keys give way after every 32, in diffs, histories, writes and merges (`Pace.each`). Look-ups go a million matches at a time, and large sorts run in a thread. The wide requests then held no loop for 0.7 s.

**Cost.** Such requests take turns with quick ones. A diff or history that wide still takes 5 to 7 s.

**Test.** `tests/behaviour/test_large_requests_share_the_loop.py` counts the work in each turn of the loop.
