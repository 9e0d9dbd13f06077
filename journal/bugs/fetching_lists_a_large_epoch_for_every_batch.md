# Fetching listed a large epoch for every batch

**Found by** a model that profiled a refill of 360,000 objects.

**How it showed.** Keepers spent 60% of their time listing.

**Cause.** Each offer of an unknown name listed and sorted its whole epoch.

**Fix.** From 10,000 entries, only the offered names are looked up.

**Test.** `tests/simulation/test_room_for_moves.py`.
