# A reader with a fast clock dated all later commits

**Ended,** or answered otherwise, by [stamps that alone decide](../answers-about-a-time.md). The rest of this page describes 0.6.0, and its tests.

**Found by** a model that tested the sealing of branches. No release had it.

**It showed** after one `log --since` on a folder, by a clock that was a year ahead. Every later commit of the branch was dated a year ahead.

**Cause.** A commit was stamped after the ref's seal, however far ahead that was.

**Fix.** A seal that is over 2 s ahead of the writer's clock only has the commit stamped anew, by that clock. A seal then no longer proves that what is under way is later, so a reader trusts only one that was written after its question came.

**Weighed.** Trusting a seal that has passed would save writes. But a writer may have ignored it while it was still ahead, and paused since.

**Cost.** A question about a time after the head writes the ref even if it was asked before. A reader can still date a commit up to 2 s ahead. A writer whose clock is over 2 s slow lands in the past, as it looks the same.

**Tests.** `tests/behaviour/test_wrong_clocks.py` and `tests/client/test_the_past_stays.py`.
