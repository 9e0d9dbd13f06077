# One object blocked a keeper's feed

**Found by** a model that read the keeper.

**How it showed.** In the simulator, an epoch that the disk refused kept all later pages from being fetched.

**Cause.** A page was repeated until all of it had been stored.

**Fix.** Up to 1,000 such keys are noted as missing, and tried apart.

**Test.** `tests/simulation/test_room_for_moves.py`.
