# A folder's calls outlast their timeout

**Found by** a model that checked a record of requests under faults. With the disk frozen for 30 s and `timeout=2`, writes and reads all waited 30 s, and then answered rightly. Behind a paused writer, a job with `timeout=1` failed after 6 to 9 s. 0.5.0 has it too.

**Cause.** `Embedded.send` ignores its deadline, so the timeout only bounds the retries. Each wait for a lock is a fixed 5 s.

**Fix.** The caller's thread looks ten times a second. It gives up once the deadline has passed, and one wait for objects or refs has lasted as long as the timeout, or the loop's thread has used no CPU for as long though it was woken.
Waits that fail on a lock count as one. A stall must show at three looks in a row, since the whole process may have been paused. The try is cancelled.

**Cost.** One sync that outlasts the timeout ends a call that is past its deadline. A timeout under 1 s counts as 1 s, and 0, which asks for one try, as 10 s.
A hang in the index's or the leases' own threads, or in a page fault that holds the interpreter's lock, is not seen.

**Wrong guess.** The first version left the try running, as Ctrl-C does. The third point below, written a release earlier, showed why it must not.

**Weighed** for 0.6.0, which built none:

- To end a try at its deadline cuts off every long import, and every call with `timeout=0`. A cluster's client sees bytes move, but a folder's engine reports no progress.
- To end it only while a system call has lasted some seconds takes a slow sync of a large object for a hang. It also misses the calls that the event loop makes itself, and faults on the mapped index.
- A try that is left behind still reads the caller's Arrow buffers, which the caller may by then have changed. It must be cancelled, and its threads cannot be.
- To wait for a lock only until the deadline would make `timeout=0` fail beside any healthy writer. One transaction also serves callers with different deadlines.
- To give up at once when the lock's holder is stopped would make a large import store its data again at every retry.

**Test.** `tests/client/test_hung_folder.py`.

**Left by the first fix,** and found by a model that tested it. A hang in the threads of the index or the leases was not seen: those now count as waiting while their thread does not run, since their work may rightly be long.
And `gc` and `check` never ended, since each "not yet" started the timeout again. That answer is now withheld while the disk keeps something waiting. 0.8.0 counts the working files in `TMPDIR` too. A page fault that holds the interpreter's lock stops the caller's own thread, so nothing in that process can end it.

**The opposite fault,** found by the next model. A wait began when its object was queued, so an `attach` of 200 MB to a disk of 25 MB/s ended at `timeout=3`, though an object was stored every 1.4 s.
A wait now starts again when an earlier one of its kind ends. Later ones do not count, or a busy process would hide one file that hangs. A deletion of many objects was one wait too, and now goes in batches.
Writes that shared a slow disk evenly, and all ended together, still looked like a hang. So 0.8.0 writes an object, and waits for it with `sync_file_range`, a MiB at a time, and each step counts for the writes that began with it.
The thread's CPU clock was not used for that, since a thread that polls a hung disk runs too. Nor were the device's counters, which other programs move.
