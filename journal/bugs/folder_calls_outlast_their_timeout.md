# A folder's calls outlast their timeout (open)

**Found by** a model that checked a record of requests under faults. With the disk frozen for 30 s and `timeout=2`, writes and reads all waited 30 s, and then answered rightly. Behind a paused writer, a job with `timeout=1` failed after 6 to 9 s. 0.5.0 has it too.

**Cause.** `Embedded.send` ignores its deadline, so the timeout only bounds the retries. Each wait for a lock is a fixed 5 s.

**Why it is open.** These were thought through, and none was built.

- To end a try at its deadline cuts off every long import, and every call with `timeout=0`. A cluster's client sees bytes move, but a folder's engine reports no progress.
- To end it only while a system call has lasted some seconds takes a slow sync of a large object for a hang. It also misses the calls that the event loop makes itself, and faults on the mapped index.
- A try that is left behind still reads the caller's Arrow buffers, which the caller may by then have changed. It must be cancelled, and its threads cannot be.
- To wait for a lock only until the deadline would make `timeout=0` fail beside any healthy writer. One transaction also serves callers with different deadlines.
- To give up at once when the lock's holder is stopped would make a large import store its data again at every retry.

**Test.** `tests/client/test_hung_folder.py`, with an expected failure for each.
