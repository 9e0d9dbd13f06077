# Changing the voters

**Problem.** The journal's members were the zones of the cluster file, for ever. Three machines could never grow into the promise for nine, and a member moved only by hand, while the others guessed which machine stood for its zone.
Raft's answer does not carry over as it is, since our members distrust their disks, and a cold start counts differently from a majority.

## Options

Only the last was built. The others lost on paper.

| option | why not, or why |
| --- | --- |
| The voters are those of the committed map | A member may not know what is committed, so it can be two steps behind. The model loses a batch. |
| Keep a seat for each zone, and pass it on | It cannot grow. The old machine counts as a bad disk in a cold start. |
| Joint majorities of the old and the new | It would swap a zone's voter with no moment of two votes. But every rule for cold starts and away seats would need two sets. |
| A step in any batch | The majority would change within a term, and the models would need several batches a term. |
| **A step in a term's opening batch** | A term has one set of voters, and a newcomer needs an election for its seat anyway. Writes wait about two syncs for each. |

The map only wishes. The leader takes a step each tick, and writes the result back. So a command that is interrupted leaves nothing to finish.
`consensus/replica.py` has the argument, and `consensus/steps.py` the order.

A learner gets only committed batches. Otherwise one that alone had the batch which removes it could not stand, and would refuse everyone else.

## The model

The model of away seats did not finish on five members. `tests/consensus/voter_model.py` does, by three cuts: an election is won in one step; a lost one is a single member's step; and the last write, harm and cold start are a formula over each state.
It therefore lacks races within an election. `journal_model.py` has those, but only for fixed voters.

| arguments | states | result |
| --- | --- | --- |
| `vvvva v 2 l` | 423,253 | None is wrong. With [the late mark](bugs/a_late_mark_outranked_a_later_seat.md) planted, a loss after 139,938. |
| `vvvva va 2 e` | 84,366 | None. With the late report planted, a loss after 76,980. |
| `vvvaa va 2 s` | 141,033 | None |
| `vvvvl "" 3 s` | 123,436 | None |
| `vvvval va 2 s` | 101,343 | None |
| `vval va 2 seo` | 388,404 | None |
| `vvvaa va 1 l`, and `ls` | 26,828,778, and 28,156,718 | None |
| `vvvaa v 1 l`, and `lfs` | 3,687,193, and 4,556,259 | None |
| `vvvaa va 2 e`, and `o` | 700,327, and 903,964 | None |
| `vvvaa n 2 l` | 128,254,940 | None |

Two members away with lost elections are too many states for Python, and PyPy did not get far on a busy core. So the last four rows are from `experiments/voter_model.cpp`. It counts the same states as Python in the five other rows that we compared. Two more terms with lost elections, after both are away, were not tried.

We had thought any single step safe. The model showed two more rules, which 2,000 storms had not:

- **A majority of the next voters must have seats.** Of A, B and D, D is away, and A is removed. B and D start cold and seat D, which A never learns. With B's disk put back, A and B skip D. The order of steps already ruled this out, for the quorum's sake.
- **The candidate itself must say that a member is away.** Three of five seat D again, and two of those are removed. The third is then damaged, so its word was ignored, though its journal could lead. `vvvva va 3 s "own seats"` finds it in 199,905 states. This rule also prevents the late report's loss.

The storms, with a new goal about every second, found that a snapshot dropped the voters. 1,620 then passed, with 44,000 steps. One in twenty ends early, since a removal left the harmed disks no minority.

## On real nodes

Local one-core nodes, on four busy cores, took about 30 cycles a second while they grew from 3 to 5 to 9, and then retired two, the leader among them. No call failed, the trunk had each of the 1,082 rows once, and the slowest merge took 76 ms. That is one run, with no objects moved.
A cluster of 0.6.0 was opened, grown from 3 to 5 and shrunk again in the same way, and its slowest merge took 99 ms.

## Limits

- **Voters of the past.** The bad must be a minority of the candidate's voters. Founders that all have old disks are stopped only by what is outside those disks: a later member within 1 s, a later map from any node, an added machine in the cluster file, or a note beside the secrets. A cluster that grew from one machine has one founder, and a snapshot of that whole machine has none of these.
  The file alone was not enough, since `add` rewrites only the operator's copy. Waiting for every machine that is still joining would close more, but one that never comes would stop the next restart. A client's map version refuses only that client: it is unproven, and would let one client stop a cluster.
- **Even numbers.** A zone has two votes for about a tick while its voter changes. Between one voter and three there are two, and both are needed.
- **Seats are never dropped,** since an older "away" could then come back. Each machine that ever voted adds about 25 bytes to each message and record.
- A cold start takes up to 1 s longer.

## The steps, as of 0.9.0

The leader notes the voters in force in the map. A voter that is down goes before its successor comes, and a running one after. A step waits unless a majority of the next voters are up to date. A leader that is to go first hands over.
While a zone's vote passes to another of its machines, the zone has two, and a majority of zones that leaves it out is a quorum too. A machine that is silent for 10 s is passed over.
