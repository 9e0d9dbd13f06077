# A partition could not join the branch's column of its name

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** `day=2024-01-02/` stopped an import into a branch whose `day` is a date. So did `speaker_id=1/` and `month=09/` beside integers.

**Cause.** A folder's value was typed as a cell of CSV is: no dates, and speakers and leading zeros are text.

**Fix.** It takes the branch's type if it can be cast to it. A name, such as a speaker's, must also come back as the same text, so `speaker=007/` still stops.

**Tests.** `test_a_partition_takes_the_type_of_the_branch` and the next in `tests/corpus/test_corpus_partitions.py`.
