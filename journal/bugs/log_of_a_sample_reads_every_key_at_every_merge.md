# `log(id=)` read every key at every merge

**Found by** a model that tested the fixes of 0.8.0.

**It showed** as 70 s for the log of a sample with 120 merged attaches of 8 keys each, where 0.7.0 took 0.014 s. No release had it.

**Cause.** To leave out [the merge of an equal rerun](log_of_a_sample_lists_an_equal_rerun_by_chance.md), it compared all values of the sample before and after each merge.

**Fix.** It compares only the keys of the segments that the merge brought or dropped. That still costs more than in 0.7.0: 0.53 s for 50 such merges.

**Test.** `test_it_reads_only_the_keys_that_each_merge_touched`.
