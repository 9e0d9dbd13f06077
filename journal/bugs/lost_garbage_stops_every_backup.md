# One lost object that no ref held stopped every backup

**Found by** a model that read the code for lost data, and shown by one that tested the operator's tools.

**How it showed.** `backup` said to run `check`, which looks only at what is held, and found nothing. A restore from a backup that had lost such an object failed for good.

**Cause.** A copy needs every commit that can still be pinned by its id, and every segment of the log.

**Fix.** The copy records as gone each pack that needs a lost object, directly or through a parent, erases the lost segments from its log, and warns (`backup/garbage.py`). If a head is among those packs, it fails as before.
Leaving out only the object would not do: no index can be built past a segment that is missing.

Our first fix only advised `gc`. That stopped the nightly runs until somebody read the message, and a backup cannot be collected.

**Cost.** Until the store collects the object, each run walks the whole backup several times.

**Test.** `test_a_copy_goes_without_lost_garbage_and_keeps_all_else` in `tests/backup/test_stores_that_lost_something.py`.
