# A merge could still bring a lost segment

**Found by** a model that tested [the refusal of such merges](merge_of_a_job_with_a_lost_segment_stops_its_trunk.md). It takes a segment with no intact copy.

**How it showed.** With one index process paused, such a merge landed, and the trunk then refused imports. So did one by a fresh process on a folder. If the job had reverted or removed the lost rows, the merge landed too, and the trunk refused `history`.

**Cause.** A merge reads no segment, so it went by what its process had heard from the index. A front asked one holder, which need not have come by the segment, and waited a quarter of a second. And only live segments counted.

**Fix.** A merge has the index read up to the source's last segment. A front asks by a probe, which turns to another holder if the first is slow. The source's superseded segments count too. No audio is read.

**Cost.** A fresh process on a folder brings its index up to date before it merges. In a cluster, the merge of a commit that is over 2 s old makes one more round trip, and waits for the index as a write does.
A younger one goes by an answer that is up to 2 s old, for which one merge waits up to 0.5 s. Its writer has just had the index's answer, so what that misses is as a loss that comes just after the merge.

**Test.** `test_no_merge_brings_a_loss_that_stops_its_target` and the cluster's test, in `tests/behaviour/test_segments_lost_before_indexing.py`.
