# One voter for each zone

Members were known only by zone, and the proof took it that a zone's earlier process had ended before its next began. A change of machines breaks that: the old member runs on with its old cluster file.

## Seats

Each zone has a seat: a term, and the one life that may vote. A candidate takes the latest seats that its reports name, and gives a new one to each life that reported without it.
Votes and batches carry the seats, and a member syncs them with its promise. `cluster/journal/consensus/replica.py` has the argument. It needs no new step, since a newcomer already took an election.

A silent zone keeps its seat. Otherwise an election among three of five would leave only three voters.

## What we did not choose

- **Members talk only if their files agree.** It is safe, but the first voter of a new file needs a cold start, so each move is an outage.
- **Seats in memory only.** A cold start then has to seat everybody anew, or an old member that never stopped would bring its seat back. An election that was opened on stale reports, and failed, could then unseat a whole majority.
- **The file decides.** During a change the files differ, so two members would follow two machines.

## Which machine is heard

This part was replaced by [changing the voters](changing-voters.md). Seats are now by machine.

Seats are safe whoever is heard, but two machines could take one in turns for ever. So `cluster/journal/machines.py` stays with a zone's machine until it is silent, and answers the other's greeting with its name. That one says so in `status`, and founds no etcd.

A machine whose seat is out of date is heard only if the cluster file names it. That is how an old member is told from a new machine that the file does not know yet.

## Checks

`tests/consensus/seat_model.py` has 346,231 states for three zones, one of them with two machines, and two elections, counting those that cannot be won. It now leaves those out, and has 2,033,281 with one restart. None is wrong. Of its five rules, we have seen three to be needed.
In the simulator a minority of zones get a second machine. Each member changes between the two at any time, and partitions give both sides a majority of zones. 3,000 such storms passed, with old, empty and damaged disks where five zones leave room for one.

## Limits and cost

In a cold start nobody can tell a machine that lost its seat from an old disk of its successor. So it counts as one, and with three zones no other disk may be bad then. This needs a node that still has the old file.

Each batch and each record on disk carries about 20 more bytes for each zone.
