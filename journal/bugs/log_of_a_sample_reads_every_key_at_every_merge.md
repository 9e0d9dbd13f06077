# A sample's log reads every key at every merge

**Found by** a model that tested the latest fixes of merges.

**It showed** as a `log(id=)` of 70 s in a folder of two rows, with 120 merged producers of eight keys each, on a busy machine. 0.7.0 took 0.014 s.

**Cause.** To leave out merges of equal reruns, it compares all values of the sample before and after each merge, one key at a time.

**Fix.** None yet.

**Test.** `scripts/log_of_a_sample_reads_every_key_at_every_merge.py`.
