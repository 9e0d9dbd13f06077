# A new mark had the time of the first

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Found by** a model that tested a folder's marks. No release had it.

**It showed** in a backup that adds the files changed since the last one, as `find -newer` lists them. The copy had new refs and an old mark, and was refused with `WrongStore`.
A purge of old files would likewise have taken the newest mark.

**Cause.** Each mark had become a hard link to the one before, and links share their times.

**Fix.** The file gets the present time before it gets its new name. Whoever may not set that makes a new file.

**Test.** `tests/identity/test_last_moments.py`.
