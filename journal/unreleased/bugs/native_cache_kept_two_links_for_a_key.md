# The native cache kept two links for one key

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Found by** a model that tested it, before 0.7.0 was released. No use in the product is known to have met it.

**It showed** as a `KeyError` from a later `put`, if a finalizer or another thread had put a key while its last value was being freed.

**Cause.** `put` removed the old link, which may run any code, and then took the key for free.

**Fix.** It removes links until its own goes in.

**Test.** `tests/util/test_cache.py`.
