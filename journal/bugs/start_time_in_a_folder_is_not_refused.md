# A start in a folder's name was not always refused

**Found by** a model that tested the fixes to imports. 0.5.0 stores the same audio.

**How it showed.** `start_time=5/` beside a `duration`, or `start_ms=1000/end_ms=3000/`, gave each row its whole recording.

**Cause.** Only an end in the file made such a name a time.

**Fix.** A duration does too, and so do the other folders.

**Tests.** `test_a_start_of_any_name_in_a_folder_is_refused` in `tests/corpus/test_corpus_partitions.py`.
