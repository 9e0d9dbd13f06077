# With two machines dead, the movers never rested

**Found by** a model that tested fragments and moves.

**How it showed.** Three idle survivors read 7,000 MB every 30 s, of a store of 100 MB.

**Cause.** Short rows lower k, but the test for being in place used the layout's.

**Fix.** All ask `Layout.fitting_k`.

**Test.** `tests/simulation/test_seams_of_moves.py`.
