# Every merge paid for earlier detaches on subsets

**Found by** a model that tested [the notes of missed undos](advised_merge_brings_back_what_the_branch_reverted.md). No release had it.

**How it showed.** After 200 jobs that each detached a key on a subset, an unrelated merge into their trunk took 145 ms, where it had taken 8. Rounds of detach and attach did the same to the subset's own branch.

**Cause.** Each detach left a note, which [spread to the trunk](plain_trunk_refuses_a_job_after_a_subsets_detach.md). A note held only an op id, so every merge read commits and compared trees to learn what each was about.

**Fix.** A note's key names the subset's source, the detached key or reverted commit, and the highest segment that it can have missed. A merge passes over it unread unless it brings such work. Repeated detaches share one note.

**Test.** `test_a_merge_reads_no_more_for_earlier_detaches` in `tests/behaviour/test_undoing_on_a_subset.py`.
