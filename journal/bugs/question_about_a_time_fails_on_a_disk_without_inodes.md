# A question about a time failed on a disk with no inodes left

**Found by** a model that tested [the fix for full disks](question_about_a_time_fails_on_a_full_disk.md). No release had it.

**How it showed.** `snapshot(at=)` and `log(since=)` waited out their timeout, while other reads worked.

**Cause.** A disk counted as full only by its free bytes.

**Fix.** The cause of the failure decides. Only a lock that another process holds makes the question wait.

**Test.** The last two in `tests/client/test_the_past_stays.py`.
