# A merge can still bring a lost segment (open)

**Found by** a model that tested [the refusal of such merges](merge_of_a_job_with_a_lost_segment_stops_its_trunk.md). It takes a segment with no intact copy.

**How it showed.** With one index process paused, such a merge landed, and the trunk then refused imports. So does one by a fresh process on a folder. If the job had reverted or removed the lost rows, the merge lands too, and the trunk refuses `history`.

**Cause.** A merge reads no segment, so it goes by what its process has heard from the index. A front asks one holder, and waits a quarter of a second. And only live segments count.

**Open,** with no fix tried, for lack of time. Asking every holder would cure the paused process. But a segment can also be lost just after its merge, so the whole cure is a way to revert one that cannot be read.

**Test.** The expected failure `test_no_merge_brings_a_loss_that_stops_its_target`, in `tests/behaviour/test_segments_lost_before_indexing.py`. It uses a folder, and pauses nothing.
