# The merge of a job with a lost segment stopped its trunk

**Found by** a model that tested losses. Every release lands such a merge.

**How it showed.** The index had passed a job's lost segment. The job's merge was acknowledged, and the trunk then refused every look-up and write.

**Cause.** A segment without rivals is merged unread, and the index is asked nothing.

**Fix.** A merge takes from the index the segments that it has found lost. If it would bring one, and that is still lost, it is refused. A folder's index answers from memory. A front remembers the answer for 2 s, and adds what its look-ups meet.

**Cost.** A front that merges asks each part of the index once in 2 s, and that one merge waits up to 0.25 s for it. To ask for each merge, or to verify its objects, would have added a round trip to all.
So a loss that the index has yet to meet stops no merge, and is as one that came just after it. In a folder, that is the index of the merging process.

**Tests.** `test_a_merge_brings_no_lost_segment_to_its_target` and the last in `tests/behaviour/test_segments_lost_before_indexing.py`.
