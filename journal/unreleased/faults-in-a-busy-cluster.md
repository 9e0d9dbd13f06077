# Faults in a busy cluster

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** Several paths are taken only by a busy cluster: [standbys in bulk and held announcements](holders-that-follow-in-bulk.md), [spaced puts](puts-as-lists.md), and [the leader's rest](the-leaders-loop.md). The fault test's load reaches none. And [seed 811](../faults-while-machines-change.md) had not been run again as far as it had failed. A model that wrote none of that code tried both.

## What was held to which promise

| [promise](../../docs/reference/promises.md) | checked by |
| --- | --- |
| 1 to 6 and 9, which are the five original promises, and those on garbage | [The fault test](../../faults/README.md) and its census |
| 7, and the laws of merging | Its model, with removals, reverts and restores |
| 2, 3 and 5 again, for the crowd | `hedgerow bench` compares each answer, its trunk's log and every final cell. |
| One node's fault stops merges for 3 s at most. | The gaps of the recorded trunk |
| 8; a merge's cost; linked audio; power cuts; the audit's promises | **Not checked here.** |

## Method

A scratch script started `hedgerow bench --lean --batch-rows 10 --saturate 256` (192 in 9072) on the cluster of `faults run --rate 8 --no-audit`. It also wrapped five methods in the nodes, to count which way they went. The faults were kills, pauses, cuts, `mute`, and empty and old disks. 9072 restarted no whole node, so as to stay busy, and had lossy links.

Everything shared seven cores, which gave 115 to 147 cycles a second on average, and up to 310. That was too few for some paths, so two runs lowered their thresholds. **Spaced puts never ran at their real threshold.**

| seed | thresholds | leader rested | in bulk | announcements held | lists spaced | puts a list: mean, most |
| --- | --- | --- | --- | --- | --- | --- |
| 9051 | real | 58% | needs six nodes | 0.4% | 0% | 6.7, 256 |
| 9071 | the index's and the puts' at a fifth | 88% | 93% | 95% | 98% | 5.4, 256 |
| 9072 | the puts' at half | 81% | 43% | 45% | 54% | 5.0, 157 |

## Every run

| seed | source | nodes, seconds | faults | recorded calls; crowd's merges | longest gap: one fault, any | result |
| --- | --- | --- | --- | --- | --- | --- |
| 811 | `cea33efd` | 15, 150 | 24 | 10,562 | 8.0 s | Clean, but starved. It made two episodes, and stopped short again. |
| 9051 | `a7f41b43` | 5, 150 | 41 | 17,389; 21,992 | 2.54, 17.9 s | **Failed:** [a snapshot held the journal's loop](bugs/a_snapshot_held_the_journals_loop.md). |
| 9071 | `a7f41b43` | 7, 150 | 34 | 16,625; 17,416 | 1.11, 24.0 s | Clean, but for [15 tracebacks](bugs/a_held_hint_outlived_its_hearer.md) |
| 9072 | `c416c6cd` | 7, 80 | 50 | 11,688; 11,694 | 2.74, 2.74 s | **Failed:** A |
| 811 | `c416c6cd` | 15, 480 | 56 | not checked | 22.8 s | **Failed:** B |
| 811 | `e033990b` | 15, 480 | 56 | not checked | 12.6 s | **Failed:** B |
| 811 | `e911bae8`, with the change of `48a1740d` | 15, 480 | 56 | not checked | 3.7 s | **Failed:** B, but the move ended three minutes late. Its last checks were cut short. |
| 811 | `b3d3fe8b`, on 32 cores | 15, 150 | 76 | 45,635 | 0.99 s | **Failed:** [21 holds of the journal's loop](bugs/handshakes_held_the_journals_loop.md) |
| 811 | a first [back-off](dialling-the-dead.md), on nine cores | 15, 480 | | not checked | | Ended by hand after four minutes, at 20.6 GB. It had no hold, and was past the replacement. |
| 811 | `b3d3fe8b` with `754531f8` to `d88f5a79`, on nine cores | 15, 480 | 142 | 94,698 | 32.4 s, in `restart all`; else 3.8 s | Clean, in 26 GB. Replacing six and then seven machines ended 27 and 36 s after the last fault. |
| 811 | `789a69cb`, on nine cores | 15, 150 | 57 | 30,643 | 1.05 s | Clean |

No record that was checked had a loss or a wrong answer. 9051 and 9071 were not run again after their fixes.

- **A. The checker's error.** A revert was sent twice at once. One try was denied, since the branch lacked its commit. A merge then brought that, and the other try landed, but timed out. [That is allowed](../../docs/guide/retries.md). The checker allowed it only for a client that had been killed, so it counted three violations. With the saved answer added to the record, the model found none. Now a denial is final unless a twin was still running, and otherwise the op id is resubmitted and judged. Another model reviewed that change.
- **B. [Replacing six machines did not end](bugs/dials_bury_a_successor.md).** The first two such runs were ended before their last checks, since they had grown to 18 and 20 GB. **So none of the three reached the spoiling and the addition at which 811 first failed.**

A separate checker, written for 0.5.0, ran twice at `e033990b`: three nodes, 50 s, seed 9033, 10 faults. It first **failed** with 44 violations, all from reverting a commit on a branch that never had it, which is now refused. With that branch forked from the commit, it passed in 18,639 calls, and caught its six planted errors.

## Gaps, slow calls and logs

- The gaps of 18 and 24 s followed `restart all`, as did the slowest writes of those runs, at 20 and 28 s. In 9072 the slowest write or merge took 6.1 s. In the third run of 811, a `gc()` took 219 s.
- **A mute leader leaves little slack:** 2.54 and 2.74 s. Its letters still arrive, on connections that it dialled. By the logs, each follower gave it up after 1.4 to 2.3 s. That fits a call once a second, which then waits 1.2 s. Asking the leader more often should save up to a second, and was not tried.
- The nodes' only other tracebacks were those of a journal that ends when its disk is full, once in each run of 811.
- The lean bench printed hundreds of uvloop's "Fatal error on SSL protocol" in each run, probably for dials that timed out. Its checks passed. This was not fixed.
