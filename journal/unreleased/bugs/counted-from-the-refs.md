# Counted from the refs, where history matters

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**What was wrong.** `backup` and `check` found linked clips by listing the rows of each branch and pin. A backup holds every commit. So it said that it was whole while earlier commits still needed their sources. It also counted in the live store, before and after its own instant, and listed every linked row each time.

**The fix** starts from the log, whose entries say which segments have links (`collect/linked.py`).

- Counting all their rows would be wrong the other way. An import stores its segment before it compares, and masks the rows that the branch has. Nothing ever shows those links, and `check` would fail on them for ever once their source had gone.
- So a segment's header gives its op id, the op record gives the commit, and the rows are those which that commit holds. Random histories end by comparing this with a listing of every commit.
- A backup keeps a count for each segment, and the head of the absorbed branch at its instant (`backup/linked.py`). It asks only about the entries in parts of the log that changed, or about all that still have a count if that head has moved.
- If the store has collected or lost a segment by then, all its rows count. The error is on the safe side, and the next run asks again.

`link absorb` now needs no ref, since nobody could have found the commits that the count speaks of.

A deleted branch's clips count until a full collection, since its commits can be pinned by id until then.

**What that broke.** History is never freed, so a lost source failed `check` for good, even after its row was removed. `check` now keeps the addresses of the clips that failed, and only then goes through the refs. Those that none shows are counted apart, as `changed_in_history`.
