# Whole recordings took gigabytes

**Found by** a model that tested for hangs and exhausted memory.

**It showed** as 3.8 GiB for 30 segments of a file of 220 MiB.

**Cause.** Reads and writes in flight were bounded in number, and each held a whole payload.

**Fix.** Audio of over 16 MiB is read on its turn and is not copied, and writes in flight are bounded in bytes. That import now takes 0.6 GiB.

**Cost.** Such files are read one at a time. Each row still reads its recording again.

**Test.** `test_large_recordings_are_not_read_ahead_of_the_writes` in `tests/corpus/test_corpus_memory.py`.

**It came back** after 0.7.0, at 2.3 GiB against 0.3, and a model that reran the scripts of earlier bugs found it. So that its times are checked, an uncut part stays a `Segment`, and `payloads._size` judged it by the part's length. It now goes by the recording's size. The test covers parts too.
