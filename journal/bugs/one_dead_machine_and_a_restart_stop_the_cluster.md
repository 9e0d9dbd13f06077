# One dead machine and one restart stopped a cluster of three

**Found by** a model that tested the operator's tools. It is fixed: for a process by the witness, and for a whole node by [seats that are away](../away-seats.md).

**How it showed.** With one machine dead, the restart of one journal process left the other two waiting until `recover --without`. Nothing was lost.

**Cause.** A member that starts is no voter, and only a majority of voters, or all members, can make it one.

**Fix.** The supervisor holds a witness in memory: the member's seat, its highest vote and its furthest acknowledgement. The member writes it after each sync, before it sends what that sync allows.
The next process rewrites its batches, as at every start, and keeps the seat only if its intact files reach the witness. It draws a new life all the same, or votes for an election that it has forgotten could count for another in the same term.
It costs one write to memory for each sync.

**Why a whole node cannot simply keep its seat.** Let c be cut off, and a and b acknowledge a write. Then a restarts, b dies, and c returns.
If a's disk was put back to before the write, a and c hold exactly what they would hold had the write never been made and a's disk been sound. So no rule that serves in the second case is safe in the first.
A mark of a clean stop is on the disk, and comes back with it. The survivor is no witness: it may be c.

A survivor that has itself led since before the other's last acknowledgement does know all of those. It cannot know of a vote for a third member, nor of what followed that vote. What works is for the two to agree beforehand that the third counts no more.

**Tests.** The rule is in `tests/consensus/journal_model.py`. `tests/consensus/test_witnesses.py` has the storms, and `tests/cluster/journal/test_restarted_processes.py` real processes.
For whole nodes, `tests/consensus/test_away_seats.py` and `tests/cluster/node/test_restart_beside_a_dead_machine.py`.
