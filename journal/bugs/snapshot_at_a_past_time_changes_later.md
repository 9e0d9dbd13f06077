# A snapshot at a past time changed later (partly open)

**Found by** a model that tested the core.

**How it showed.** A writer was paused after it had stamped its commit. `snapshot(at=)` for a time in the pause gave the old head, and later the new commit. `log(since=)` could miss it in the same way.

**Cause.** A commit's id covers its time, so it is stamped before it lands, and no check by the writer can exclude a pause just after itself. A first fix, stamping anew after 2 s, only narrowed that.

**Fix.** The reader *seals* the branch: if the head is older than the time asked for, it writes its own time into the ref. A swap that is under way then fails, and is built again with a later stamp.
Readers who poll could starve a writer, so a queue that has lost twice to seals posts a notice, which they wait out.

**Cost.** Each such question writes the ref. A write that it meets makes one more pack. A time up to 2 s ahead of the store's clock is waited for.

**Open.** A reader with no right to write to a folder, or on a shared file system, where another host may keep the turn for hours, does not seal. Nor does one on a full disk. It waits until the time is 2 s past, and a writer that pauses for longer in its swap can still land before it.
Refusing would fail every `log(since=)` of such a reader. A store that only releases before 0.6.0 have written is not sealed either, since they would not heed it.

**Tests.** `tests/client/test_the_past_stays.py` and `tests/simulation/test_late_stamps.py`, where the reader who cannot seal is an expected failure.
