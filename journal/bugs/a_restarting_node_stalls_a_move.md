# A node that restarted every 20 s stalled a move

**Found by** a model that tested fragments and moves.

**How it showed.** Progress went back and forth between 55% and 63%.

**Cause.** The watermark was saved only once a version of the map was 30 s old, and each start makes a new one.

**Fix.** The 30 s count from the watermark's last step. That alone was too little, since a step can fall just after each restart. So after a setback it steps every 5 s.

**Test.** `tests/simulation/test_seams_of_moves.py`.
