# A subset's branch refused its source after a job's detach

**Found by** a model that tested [the narrowed notes of missed undos](plain_trunk_refuses_a_job_after_a_subsets_detach.md). No release had it.

**How it showed.** A job on a smaller subset detached a key, computed it again and was merged into a subset's branch. That branch, which had undone nothing, then refused its own source. The other order passed.

**Cause.** The note went to every branch that came from any subset of the same commit.

**Fix.** A detach's note names its branch's nearest subset, and goes only to branches that come from that one.

**Test.** `test_a_subsets_branch_takes_its_source_after_the_detach_of_another_subset`, in `tests/behaviour/test_undoing_on_a_subset.py`.
