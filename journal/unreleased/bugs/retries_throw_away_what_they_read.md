# A merge never landed while calls were being lost

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Found by** the simulator, in seeds 17 and 21 of `test_shared_notes.py`, where 2% of calls fail and a process lives 45 s.

**Causes.** Each threw away work that a retry needed.

- A read of the log fetched its objects one after another, and dropped them all if one failed. The log grew with each try, so a new process's index became ever less likely to catch up. That ended 73 and 101 of the 200 tries.
- The index dropped the claims that it had read beyond a failure, and each of 256 reads fetched the store's secret for itself.
- One lost poll of another try's lease ended the try.
- A short history was read one commit at a time.

**Fix.** Those reads go together, and keep what they got. A failed poll only ends the wait. Both seeds then landed, within 21 tries, on the commit where they had failed.

**What remains.** With the loss forced to 2%, 3 of 33 other seeds still fail. Before, 2 of 11 did. Their merge makes about 400 calls, many of which no cache can spare, and any lost one ends the try.
When the simulator's links repeated a failed read once, none of 40 seeds needed over 24 tries. A cluster's calls to the journal and to objects are repeated, and a folder loses none. So the engine got no retries of its own, and the simulator was left as harsh as it was.

**Counted again** for 0.7.0, at 2%: seeds 9, 11, 14 and 28 fail, of 0 to 28, each on a late merge of the trunk. The others needed up to 169 tries, and half of them under 23. No call ends over a tenth of a failing seed's tries.
The largest group is a new process's index, which has no checkpoint there, and reads the whole log in blocks of 8 entries, where a store has 512. Many tries last until their process crashes. It is still open.

**Tests.** `tests/simulation/test_flaky_log.py` and `tests/index/test_feed.py`.
