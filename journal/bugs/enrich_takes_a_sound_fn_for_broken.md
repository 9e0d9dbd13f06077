# A sound function was taken for a broken one

**Found by** a model that tested `enrich`.

**It showed** as every run stopping after 48 bad samples, with the sound ones left undone.

**Cause.** The earlier success on which `fn` is tested was the first row whose first key was not null. That value could be stale, or attached for a sample that `fn` cannot do. A key that is always null gave no success at all.

**Fix.** The store finds the successes by the same function that finds the work: they are the rows that need nothing. Up to 16 are tried.

**Test.** The first three in `tests/enrich/test_enrich_goes_on.py`.
