# A node that restarted every 20 s stalled a move

**Found by** a model that tested fragments and moves.

**How it showed.** Progress went back and forth between 55% and 63%.

**Cause.** The watermark was saved only once a version of the map was 30 s old, and each start makes a new one. A walk through objects that were in place did not notice a new version either, and went on to its end in vain.

**Fix.** The 30 s count from the watermark's last step. After a setback it steps every 5 s. A walk looks at the version before each page.

**Test.** `tests/simulation/test_seams_of_moves.py`.
