# Commits take the time of most nodes

**Problem.** A commit had the latest of the lander's clock, its parent's time and its source's. So one node that was three hours ahead for
20 s left the trunk three hours ahead until real time caught up, and `--since` and `snapshot(at=)` would be useless.

| option | verdict |
| --- | --- |
| Ignore the source's time, and trust the trunk's lander | The lander may be the wrong one, and `log --merged` needs a merge to be later than its source. |
| Order by a counter, and let times go back | The wrong stamps stay for ever. A search by time, `copy` and `enrich` all rest on times that rise. |
| Refuse a stamp that is far ahead of the parent | An idle trunk looks the same. |
| Ask a majority at each commit | One more hop in every operation. |
| Ask in the background, and keep the median against the monotonic clock | Kept. A node's wall clock is one vote, however it leaps between two polls. |

Only the last was built. The front stamps the proposal, so the lander needs no clock. The price is that a commit's time is when it joined the
queue, not when it left. A front uses its wall clock while that is within 1 s of the median, so healthy clusters have no error from round trips.
With two answers of three that differ, it took the earlier. It now [refuses](bugs/restarted_node_takes_one_slow_clock.md).

**Measured** on three local nodes. Under libfaketime, each node in turn was three hours ahead for about 13 s, while one-row cycles ran through all three.

| | the furthest ahead of any merge | a merge 2 s after the clock was right again |
| --- | --- | --- |
| before (`8aa3921`) | 10,800 s | 10,798 s |
| after (`e45a2f3`) | none was ahead | not ahead |

A wrong guess: a node that would not restart in this rig looked like a fault of the change. Under libfaketime, its check of etcd's version
sometimes fails with `EINVAL`.

**Left.** A folder has no majority, so a host with a wrong clock still stamps it ahead. Times that are already ahead stay so, but later writers [record their own clocks](bugs/wrong_clock_spoils_time_travel.md).
