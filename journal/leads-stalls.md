# Stalls that did not repeat

- **Merges that wait 48 s after a restart of all nodes.** Three nodes were killed under load three times, with up to 3,600 cycles behind them, on an overloaded machine. Merges landed again after 7.4 to 8.8 s, of which 6.5 to 8.1 went on starting the processes and electing.
  The 48 s were measured with three or four clusters on twelve cores, while other faults went on, and a cold start waits for every member. A large index, which reads up to 8,192 segments again, was not tried.
- **A slowed leader that holds calls for 8 s.** On three nodes at 30 cycles a second, the leader's node ran for 10 ms in every 100, for 25 s. The longest gap between merges was 0.8 s, and the slowest cycle took 1.4 s (one run).
  The 8 s were [measured](no-stall.md#on-separate-machines) at 950 cycles a second, which overloaded the machines that were left. That rate was not tried again.
- **A revert costs 14 ms a key.** It does: 3.9 s of CPU for 256 keys of ten rows, and 18 s for 1,024. That is slow, but it ends, and no step held the loop for over 0.15 s, so others go on.
- **A `get` of 53 s.** [A hung disk](bugs/a_hung_disk_stops_reads_gc_and_check.md) does that, but the run's logs are gone.
- **Two queues that hold each other's merges back.** The search that found [another hang](bugs/retry_waits_for_its_own_lease.md) had two, with lost calls and pauses. No run stood still in a queue.
- **The collector stops when the index lags.** In the simulator, every question of the collector's to the index failed for 400 cycles of branch, write, merge and delete. The ref store levelled off, at 276 to 350 keys.
  A round's steps [run to their ends](relays.md) without the index. Full collections do need it, and wait. 5,000 cycles a second were not tried.
- **Rerun storms slow down as abandoned copies grow.** On three nodes, the same 10,000 rows and keys were written to 2,000 branches in turn, and none was merged or deleted. The median was 38 ms for the first 200, and 40 to 50 ms for each later 200. The slowest took 139 ms.
- **A commit that no ref holds is `Unavailable` after a full collection dies.** It is, and that ends by itself: after 10 to 38 s, at ten moments of a round in the simulator. The bound is a round of 30 s and a lease of 10 s, within the client's usual 60 s of retries.
  An answer before then could pin a commit that a collection which is only paused goes on to delete.
- **One large refused upload** makes its node fail its probe of the bucket only while there is no room for 8 MiB. With 12 MB of quota left, 20 MiB were refused, and the next probe passed. A disk with less than 8 MiB counts as full too, since it would refuse audio.
- **Repair over a slow link** ends, though a source's patience starts anew after each quick answer. In the simulator, 12 MiB in clips of 1 MiB took 1.7 times as long as their bytes need at 200 kB/s, and 3 times at 50 kB/s, since answers that came too late were sent again. Letting the patience shrink by only a tenth each time did not bring that lower.
- **`status` may pass its 8 s limit** as it rechecks a loss against thousands of moving heads. By reading: it then answers, and allows no failure. The next call goes on from the heads that were read.

## Killing a loader's worker

Not a bug. A worker of `Batches` or `IterableDataset` on a folder got SIGKILL or SIGTERM in mid-epoch. The loader raised at once, and a resume gave every other row once.

## Seen once

- `check` seemed to take over nine minutes for 70,000 segments and 99,000 parked refs, on a busy machine. It was stopped.
- After `recover --without` on five zones, `status` said that requests wait, though they were served. A mistyped commit id was `Unavailable`.
