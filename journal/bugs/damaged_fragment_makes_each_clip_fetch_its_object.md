# A damaged fragment made each clip fetch its whole object

**Found by** a model that tested coded objects, before 0.7.0 was released.

**It showed** in the simulator, on nine machines: 30 reads of 10 kB moved 251 MB. Beside one hung disk they took 16 s. The bytes were right.

**Cause.** After wrong bytes, a reader has the holders verify, and goes on once k have. It guessed that the rest were sound, the one at fault included. So it failed again, and came to its last resort, once for each span.

**Fix.** A machine that had a part in wrong bytes is used again only once it has verified. The last resort decodes each object once.

**Test.** `tests/simulation/test_coded_objects.py`.
