# Look-ups and merges exhausted a front

**Found by** a model that tested stress.

**How it showed.** 32 look-ups of a recording of 110 MiB took up to 7 GB. 300 merges of reruns took every front past 3 GB.

**Cause.** A gate weighed only what was sent.

**Fix.** They [wait for the room of what they read](../room-for-reads.md), and now take 570 and 930 MB. A dry run of a merge stops when its client goes.

**Test.** `tests/cluster/front/test_neighbours.py` and `tests/client/test_huge_types.py`.
