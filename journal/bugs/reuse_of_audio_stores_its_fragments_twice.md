# Reuse of audio stored its fragments twice

**Found by** a model that tested coded objects, before 0.7.0 was released.

**It showed** on seven zones, when clips were imported again with one machine down. The logs kept a second record of the fragments of each part that the machine owned.

**Cause.** An import puts again any part that is not covered. A whole part was a file, which that replaced. A fragment of up to 2 MiB is appended to a log, and nothing removes a second record.

**Fix.** Such a put says so, and a holder that can verify its fragment writes nothing. To look before every put would cost all imports a thread and a listing for each fragment.

**Test.** `tests/simulation/test_coded_objects.py`.
