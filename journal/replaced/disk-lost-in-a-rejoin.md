# A disk lost while another node rejoins

*Superseded: etcd no longer holds the refs, and [is thrown away](../disposable-etcd.md) when in doubt.*

**Problem.** Every restarted member is removed and rejoins as a learner, so for a second or more three zones have two voters. In the fault
test's seed 99303, one of those two came back with an old disk just then. One voter's log was left, a cold start wanted two, and the store waited for
`recover --salvage`. Only one disk had failed. The study that we built on lists this case as one that stays down; the promises do not allow that.

We first wrote that the disk had been emptied. The saved folders say otherwise: node 2 had a log of 434 entries under its founding id, node 1 had 7,702,
and so had node 3, as a learner.

**Nothing was ever at risk.** A node discards its folder only after its new member is committed, by a majority of the zones without it. So every committed
write is always in a majority of the folders, and with a minority bad the best log has them all. The demand for a quorum of current logs did two other jobs:
it found enough members to start, and it noticed a majority of bad disks.

**Options**

| | what it needs | why not, or why |
| --- | --- | --- |
| Salvage unasked | `--force-new-cluster` on the best log | It leaves one voter, so the floor of n - 1 is gone. Workers must then be kept out until others have rejoined, and every crash in between is a new state. |
| Keep the old folder until the new member votes | twice the disk | Its member id has been removed, so it cannot vote. It is only evidence, and the node's mark is that already. |
| Start every current member | nothing | It narrows the window after a restart of all, and not after one node's. It also drops the rule that no leader is elected without the best log's vote. |
| **An empty log under the lost voter's id** | the id and the cluster's, which are in the best log | Chosen. |

We built only the last; the others fell on argument. A cold start already starts old disks that have a current id, beside the best log, and an empty log is
just the oldest disk there can be. The configuration does not change, the trial port and the comparison apply as they are, and after a crash at any step the
folder is an ordinary laggard's. We were already writing empty logs, to speed up a rejoin. A voter that forgets its vote can vote twice in a term, but all members are
stopped, and any earlier leader's quorum includes a good folder that knows its term.

**When it must still wait.** A node without a vote is excused only if its data folder has the mark of having joined, so two empty disks of three wait as before.
We also added a test that was missing: if any readable log knows of a commit beyond the best, the best is old, and nothing starts. Before, a member with the newest log
that crashed three times, as on a full disk, was passed over in favour of two that were behind.

**Two more stalls of the kind.** No run had met them. We found them by walking through each step of a rejoin with each disk lost, and both then stalled real etcd.

- *The new member has not heard of its promotion.* The best log has three voters, and the third's own log says learner, so we would not start it. etcd 3.4 lets a
  learner vote, and it is now started as a laggard.
- *It has the last writes, and does not know that its promotion is committed.* Raft applies a change of members only once it is committed. The leader may do so, and commit the
  next entries with the new member alone, before that member hears of it. Then the best log belongs to a member that will not stand for election. An empty log for the
  lost leader would elect the other voter, and lose those writes. So the promotion is marked as committed in that member's log. Only that entry: if the leader's disk
  returned with a later term, a committed tail could conflict with it.

**Wrong guess:** that a learner's log never matters. It does not while it says learner. One entry later it can be the only copy.

## What review found

A model that had not written this read it, and built a soak that stops a rejoin at each step, spoils a minority of disks, and interrupts a third of the cold starts.
Its 584 rounds acknowledged about 504,000 writes and lost none; 270 rounds used an empty log. The first write came after a median of 2.5 to 4.1 s, on an overloaded machine. But:

- **Our first version lost a write.** We took three quick exits for damage, as the cold start already did. That had only passed a member over; now it erased one. With a sound voter's port busy
  for 2 s, and the other voter silently damaged, the damage became the only copy. An intact log is now replaced only after etcd has panicked, and a lone source must not contradict itself.
- **An older stall,** in 7 of 20 rounds aimed at it. A node takes the turn and names its old member as doomed, all die before the removal, and the cold start needs that member. Every later rejoin then counted
  it as gone, and could not find enough voters to compare. A cold start now frees the turn, which is safe since holding a member cancels its rejoin. After that, none of 34.
- **The new test for a newer log stalled twice:** on a promotion that we had marked ourselves, and on a disk from before a salvage. It now counts only logs that are ahead of the best, and not a crashing one that has no vote in it.

Left: a damaged voter whose etcd hangs, or exits without a panic, while another node rejoins, still needs an operator. We have not seen one. `--salvage` does not use a learner's log.
