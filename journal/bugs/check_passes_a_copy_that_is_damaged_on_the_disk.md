# `check` passed a copy that was damaged on the disk

**Found by** a model that tested fragments and moves.

**How it showed.** A sector was zeroed beneath a cached part. `check` and two scrubs found nothing.

**Cause.** `check` and the mover's read-back evicted only records of logs, and not files. The scrub evicted nothing.

**Fix.** They evict files too. The scrub reads with `O_DIRECT`, so that it neither trusts the cache nor empties it. It now costs its 16 MiB/s of the disk even on a store that fits in memory.

**Test.** `tests/storage/test_damage_behind_the_cache.py`.
