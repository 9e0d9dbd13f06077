# A folder's slow process never landed, or held back its branch

**Found by** a model that simulated a folder to bound [its reservations](slow_follower_stops_all_merges.md). The earlier test had a cluster's one queue, and so showed only the third of these. 0.5.0's code has the first two.

**How it showed,** beside a process that wrote twice a second:

- With 1 s for each call to storage, an import or a removal was still racing for the log's end after 300 s, past any timeout.
- With 0.3 s, an import got into the log, and then raced as long for the branch's head.
- A merge did land, but held the other process back for 15 s.

**Cause.** Both races were loops of a read and a swap, with no turn. Only a plan that proved stale got a reservation, and that lasted as long as its holder needed.

**Fix.**

- After 1 s of losses, a process hands its entries in, and whoever appends next writes them first (`engine/data/sequencer.py`). Nobody waits.
- After 2 s of losses, a queue posts a notice for the head (`engine/landing/swaps.py`). In a cluster it gives up if it needs over 2 s, which leads to the deputy.
- A notice for over 2 s carries its request, and those who wait run it under the same op id (`engine/landing/errands.py`). One tries at a time, for a sixteenth of the notice's time, so large work in a healthy process is not done twice in full.

The longest wait is now 3.3 s, with calls of 0.3 to 3 s. An errand starts only after its holder has renewed its lease, so the request of a program that was ended does not land hours later.
Once an errand is posted, a refusal that is not recorded becomes `Unavailable`, since the other process may yet land it.

Extension types were at first kept back, in case another program read them otherwise. The notice's hash rules that out, so 0.8.0 passes them on.

**Cost.** One more guard in each append. A program that waits may spend time and memory on another's request. A request that is interrupted may land [until its notice goes](errand_lands_other_values.md).

**Large data** was at first not passed on, since every small writer might load gigabytes. In 0.8.0, over 4 MiB goes into an object that nothing publishes. One process at a time loads it, and only if its machine, cgroup and limits leave twice the memory that the write needs. If none has that, the holder keeps its branch for as long as it needs. A reader who seals the branch waits for the holder too, unless a writer helps.

| not built | why |
| --- | --- |
| A cap alone, with `Unavailable` at the timeout | Large merges would never land on a busy branch. |
| A notice for the log's end | One slow process would stop the writes to every branch. |

**Tests.** `tests/simulation/test_slow_processes_of_a_folder.py` and `tests/client/test_errands.py`.
