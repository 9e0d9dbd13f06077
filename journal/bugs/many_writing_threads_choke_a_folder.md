# Many writing threads choked a folder

**Found by** a model that tested stress.

**How it showed.** 1,024 threads landed 22 writes in 100 s.

**Cause.** Each waiting thread examined every wait of the process, ten times a second.

**Fix.** They share one look, and wake the less often the more they are. All land in 11 s.

**Test.** `tests/client/test_crowds_of_threads.py`.
