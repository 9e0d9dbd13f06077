# Seats that are away

**Problem.** A member that restarts may have an old disk, so it is no voter. With one machine of three dead, one restart left one voter, and the cold start waited for the dead machine.
[The account of the bug](bugs/one_dead_machine_and_a_restart_stop_the_cluster.md) argued that no rule could do better. It overlooked that the two can agree, while both still vote, that the third counts no more.

## The rule

The leader vacates the seat by an election. Once that is committed, both survivors have every committed batch, and will have all later ones. A second election marks the seat away.
A cold start skips a member only if every intact report of the others says so: one of those is a good disk, and would know if the member had been seated again.

Each looser rule loses an acknowledged write with one bad disk. `tests/consensus/away_model.py` finds them all:

| rule | how the write is lost | states searched |
| --- | --- | --- |
| Go by the latest seats, and skip a vacant one | A leader proposes the vacancy, and is cut off. The other two write on. One gets an old disk, and starts cold with the proposer. | 12,000 |
| One report that it is away is enough | The member returns, and makes a majority with the leader. The leader's disk goes back to when it was away. | 1,000 |
| Mark it away in one step, or skip a seat that all say is vacant | One member has voted for the vacancy, but lacks the last batch. The other's disk goes back to an earlier absence. | 40,000 to 48,000 |

The first two are also planted in the real code, in `tests/consensus/test_away_seats.py`. Storms meet them in 2 and 3 seeds of 120.
A prototype asked every intact report, those of away members too. Then, with two of five away, one that returned with its old seats held up a cold start that would have succeeded without it.

The mark first took the term of its own election, which [lost a write on five members](bugs/a_late_mark_outranked_a_later_seat.md). It now keeps the term of the vacancy.

## When to vacate

The prototype did so after 5 s of silence. That breaks a case which works without it: c is paused, b fails, c wakes, and a and c are a majority. The fault test does this, with pauses of up to 20 s.

No rule serves in both. If a and c may write without b's consent, then b cannot tell a's plain restart from one in which a wrote with c and then got an old disk. So the choice is only of when to change from one risk to the other.

- **The node has ended.** Its machine refuses connections to the supervisor, which held the witness. The member will be no voter when it returns, so vacating costs nothing, and is done at once.
- **Its process does not come back.** On a read-only disk the supervisor lives, and the journal fails at each start. We first took that for silence, so on three real nodes a restart of another, 10 s later, stopped the cluster until the disk was mended.
  The seat is now vacated if the journal's own port is refused after 3 s of silence. A journal that takes longer than that to load its files is seated again as a newcomer.
- **It is silent.** It may be dead, paused or cut off. After 30 s a later restart of another seems likelier than its waking just as another fails. That is a judgement, and not measured.

No signal is trusted for safety: in the model and the storms, any member is given up at any time.

**Not built:** a node that stops cleanly could hand its witness to the others. That covers neither a crash nor a power cut, so it would be a second mechanism beside this one.

## The model

Adding old disks and vacancies to the model of seats gave 1.3 million states for two elections, and found none of the looser rules: a member leaves and returns in three, and the loss needs a fourth.
Three changes made it useful. It starts after a given past, such as "vacated, away, seated again". Its check looks one whole election ahead. And it forgets who voted once a term is won.

With three members, one more election and one harmed disk, no state is wrong after the pasts `n`, `v`, `va`, `vas` and `vasv`, which have 17,000 to 114,000 each. Nor is any after `va` with two harmed disks in turn.
Five members did not finish in minutes. [A coarser model](changing-voters.md#the-model) searches those.

Our first storms had a cold start without a member in one run of ten, since their faults seldom let a leader last. With longer absences and fewer other faults it is four of ten, and only then did they catch the planted rules.
3,000 further storms of three, five and seven members passed, 1,233 of them with such a cold start.

## Cost

A death costs two more elections, in which the leader keeps its reign and writes wait for about two syncs each. A sitting leader now hears everyone, or waits a tick, before it asks for votes, so that one slow disk does not decide.

If both survivors get old disks from one absence, they start from those, where they used to wait for the third. That is a majority of bad disks, which was never covered.
