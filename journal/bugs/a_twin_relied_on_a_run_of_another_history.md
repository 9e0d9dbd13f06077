# A rerun took its claims from a file of another history

**Found by** a model that read the index for wrong answers.

**How it showed.** Two copies of a store part at a segment. One abandons that job, runs it again, and collects the first try. If its `index/` then gets the other's file, as from a copy that deletes nothing, the rerun's ids are absent and the other's seem to be there. It was seen only in a test.

**Cause.** A run is tied to the log by its newest segment that is not collected, so it may differ after that. A later run named its twin's holder only by number.

**Fix.** A roster also lists the signatures of the earlier holders on which it relies. If a run has another segment there, both are made again. To drop only the later was not enough: the shard still knew the twin, and lent it the wrong claims.

**Test.** `test_a_rerun_does_not_rely_on_a_file_of_a_log_that_parted_among_collected_segments`, in `tests/index/test_other_logs.py`.
