# A snapshot at a past time changed later

**Ended,** or answered otherwise, by [seals that every writer heeds](../answers-about-a-time.md). The rest of this page describes 0.6.0, and its tests.

**Found by** a model that tested the core.

**How it showed.** A writer was paused after it had stamped its commit. `snapshot(at=)` for a time in the pause gave the old head, and later the new commit. `log(since=)` could miss it in the same way.

**Cause.** A commit's id covers its time, so it is stamped before it lands, and no check by the writer can exclude a pause just after itself. A first fix, stamping anew after 2 s, only narrowed that.

**Fix.** The reader *seals* the branch: if the head is older than the time asked for, it writes its own time into the ref. A swap that is under way then fails, and is built again with a later stamp.
Readers who poll could starve a writer, so a queue that has lost twice to seals posts a notice, which they wait out.

**Cost.** Each such question writes the ref. A write that it meets makes one more pack. A time up to 2 s ahead of the store's clock is waited for.

**Readers who cannot seal.** Those are readers with no right to write to a folder, on a full disk, or on a shared file system, where another host may keep the turn for hours. They wait until the time is 2 s past, which a paused writer outlasted.
So a writer now locks a range of the folder, named for the branch and the time, from before it reads the clock until its commit has landed. Such a reader waits for the locks up to its time, and raises `Unavailable` with the process id if one stays.
That costs four system calls a commit, and a paused writer holds up those questions about its branch.

**Open in 0.6.0.**

- Most shared file systems show that lock only on its host. A file for each commit would show everywhere, but a host that went down would leave it, and stop all such questions.
- A writer that is killed in its sync leaves a commit that such a reader does not see, and that the next to open the folder recovers. Refusing would last until someone writes.
- A writer whose clock is over 2 s slow leaves the same records as [a reader whose clock was fast](reader_with_a_fast_clock_dates_all_later_commits.md), and the two need opposite answers. Refusing the times between would let one such reader spoil a year of them.
- A store that only releases before 0.6.0 have written is not sealed, since they would not heed it.

**Tests.** `tests/client/test_the_past_stays.py`, `tests/simulation/test_late_stamps.py` and `tests/behaviour/test_wrong_clocks.py`. Each has one expected failure: the killed writer, the other host and the slow clock.
