# `status` allowed a failure after a commit with lost audio was pinned

**Found by** a model that tested losses, by reading. No release has it.

**How it showed.** `check` found that only earlier commits needed a lost object. Such a commit was then pinned or forked, or the removal was reverted. `status` still allowed a failure, while that ref could not be read.

**Cause.** The finding was a fact about the refs of one moment, and was kept as if it held for good.

**Fix.** While that finding is all that allows a failure, `status` tests it against the refs as they are. What it cannot confirm in time counts as needed. We did not refuse such pins: the rest of their rows are of use.

**Cost.** Only in that state: each `status` lists the refs, and reads the heads and log entries that are new to its process. The first few on a long log may allow no failure.

**Test.** `tests/behaviour/test_status_of_losses.py`.
