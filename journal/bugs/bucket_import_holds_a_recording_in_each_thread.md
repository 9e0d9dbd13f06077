# An import from a bucket held a recording in each thread

**Found by** a model that tested imports.

**How it showed.** Parts of six recordings of 115 MB took over 6 GiB.

**Cause.** Each of 32 threads kept its own last download in memory. A like cache of a command's output outlived its import.

**Fix.** The threads of one import share one temporary file for each recording.

**Cost.** Room in `TMPDIR`.

**Test.** `test_the_parts_of_a_recording_share_one_copy_of_it`, in `tests/corpus/test_corpus_faulty_sources.py`.
