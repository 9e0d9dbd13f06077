# One write under a fast clock hid later commits from `snapshot(at=)`

This page describes 0.6.0. The recorded clocks now decide [only in a leap of over 30 days](../answers-about-a-time.md), and a smaller one is refused.

**Found by** a model that tested time travel.

**It showed** when a process with its clock a year ahead wrote to a folder. The branch "as of now" lacked every later commit.

**Cause.** A commit is later than its parents, so all that follow inherit the wrong time.

**Fix.** A writer whose clock is over 2 s behind a commit that it has seen records its reading in `clock`. Later commits inherit the latest, so it only rises, and a search can leap by it. Stored times do not change, and a time that the log printed still finds its commit.
While the stamp lies in the future, the recorded clock decides. After that, a fast clock before the commit and a slow one for it leave the same records, so a time on which they disagree is refused, with both commits named.

**Cost.** Such a time is refused even where the stamps were right and one writer was slow. The commit of the fast clock has no true time, so it shows from the next commit on. Earlier releases recorded no clocks.

**Tests.** `tests/behaviour/test_wrong_clocks.py`.
