# Which ways to give a slow writer its turn can go

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** A review counted five ways to give a slow writer its turn, and three more objects around every operation that looked like them. Each had been added for one bug, so we expected some to cover the others.

**Method.** We switched each off by itself, and ran five scenes of `tests/simulation/` on seed 0. In each, a slow request races quick writers. "Starves" means that it had not landed at the scene's limit, of 30 or 400 simulated seconds.

| without | a large merge, one queue | the same, two queues | a slow front's removal: the others' longest wait | the same in a folder | an import that loses every swap |
| --- | --- | --- | --- | --- | --- |
| nothing | lands | lands | 0.1 s | within 4 s | lands |
| reservations | **starves** | **starves** | 0.1 s | **starves** | **starves** |
| notices | lands | **starves** | 0.1 s | **starves** | **starves** |
| the notice after lost swaps | lands | lands | 0.1 s | within 4 s | **starves** |
| the allowance and the deputy | lands | lands | **5.8 s** | within 4 s | lands |
| errands | lands | lands | 0.1 s | **the test fails** | lands |
| the op id's lease | lands | lands | 0.1 s | within 4 s | lands |
| turns for an op id | lands | lands | 0.1 s | within 4 s | lands |

**We guessed wrong.** Each of the first five is needed by some scene, so none went. Reservations and notices prevent starvation. Deputies and errands bound what that costs the others.

The last two give nobody a turn. They [make a resubmission join](../joining-resubmissions.md) the attempt that runs. With the lease that keeps an epoch open, they were three objects that called each other back, and cost each operation a timer and a timeout.
They are now one table of the running operations, with one timer for all, in `engine/coordination/joining.py`.

**Not built.** The review proposed that the queue's owner plan after two stale plans. That is the deputy under another name, and a folder's queue has no owner. Errands could replace deputies only for requests of up to 4 MiB, since they travel through the refs.

## The rules, as of 0.7.0

- In a cluster, others are held back for 2 s at most. A front that needs longer hands the request to a front on the leader's node, which takes as long as the work needs.
- Such a request has gates of its own there, and is never handed on, so fronts that disagree on the leader cannot wait for each other.
- If it fails there, up to two other nodes try it under the 2 s. If they fail too, the first front does the work itself, however long that takes.
- In a folder, a notice for over 2 s carries its request, as an **errand**. Once the holder has shown life, a process that waits runs that under the same op id, for 2 s or a sixteenth of the notice's time. So its wait depends on its own speed. It lands only a request with the notice's hash, and only while that notice stands. A collection drops the notices of operations that have no lease.
