# A shard copied back runs that lacked a segment which had returned

**Found by** a model that tested losses, by reading. No release has it.

**How it showed.** A shard that rebuilt itself for a returned segment was far behind, so it copied the other zones' runs, which lacked the segment too. Those runs say what they lack, so no answer was wrong: its branches were refused for longer.

**Cause.** Only a rebuild that `check` asked for stopped the copying.

**Fix.** Every rebuild does. **Cost.** That shard reads the whole log, even if another zone has done so already.

**Test.** `test_a_shard_copies_no_runs_that_lack_a_segment_which_is_back` in `tests/index/test_holders.py`.
