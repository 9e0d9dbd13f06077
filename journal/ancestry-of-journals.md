# The ancestry of journals

**Problem.** A founder that came back from an old snapshot [replaced two intact journals](bugs/a_stale_founder_overwrote_the_intact_journals.md). Terms order one history, and it had started a second.

| option | result |
| --- | --- |
| Pass on what is known to be committed, as a position | A model that studied the causes tried it. A pin survived 30 of 30 runs, and 0 of 20 once the founders restarted 12 times. |
| Skip 10,000 terms at each change of voters | Not built. It only raises that number, and does nothing where the voters are the same. |
| Remember each change of voters | It settles which side is stale. An old majority would still overwrite the one intact journal. |
| **Also remember who led each term** | Any snapshot can be checked against what its receiver has committed. It costs 40 bytes a term in a checkpoint, for the last 4,096, and about 15 bytes a change in each message. |

Digests could not name a term: two starts from one disk write the same opening batch. So that batch now has its leader's life.

A stale member sets its files aside only when an elected leader's snapshot arrives. Doing so at the first message would let one forgotten disk empty a cluster that was put back on purpose.

Journals of 0.7.0 have no lineage. Theirs begins with the `voters_term` of their own map, so a cluster that grew then is protected from its first start. Beginning at the upgrade would have made each side look like the other's rival.

The map had the same fault, since a stale store counts versions too. Maps are now ordered by `voters_term` first, in nodes and clients, and later nodes send theirs to earlier ones. In a cluster that has changed its voters, that costs each idle node two calls a second.

## What cannot be known

Take two runs. In one, the founders lose power at some instant, and start later. In the other they are copied at that instant, the cluster grows, and the copies are started with no later machine in reach. Their disks, files, secrets and messages are the same in both, and so may their clocks be. They must serve in the first, so they serve in the second.
Only something outside the machines could tell, and a cluster need have no such thing. What they take meanwhile is set aside.

## Which of two histories is the stale one

At first it was whichever lacked a change of voters. That [set an intact journal aside](bugs/an_old_majority_that_grew_displaced_the_intact_journal.md).

Copy A and B while C is away. From those disks they go on twice: once with C, and once to seven voters without it. Whichever run comes second is the stale one, and every journal ends the same in either order. So no rule on two journals can tell.
But A can. Its present disk is of the second run, and the first run's journal may show that A took part there too.

| option | result |
| --- | --- |
| Never give way | A founder that was put back would wait for an operator, where an emptied one heals. |
| Give way if the old quorum is a minority of the new voters | It would pass the test that we had, and fail once three grow to five. Not built. |
| Date each term | A wrong clock would then decide. Not built. |
| Go by the member's seat | A founder that was put back is away, just like one that is intact. |
| **Each change records who followed the term before it** | A member that finds itself there, in a term that it lacks, knows. It passes on the first term of its history, so that those who only joined it know too. |

A follower of a term that both histories have proves nothing: the copies may hold a change that was not yet committed.
The cost is a wait. If all who could know are emptied first, or every member restarts before C is back, C waits for an operator. That is the case which cannot be told apart.

## Limits

- If both sides have changed their voters, neither gives way.
- A member that is given its old disk, and later its newer one again, really has gone from the second history to the first. It then calls the first stale, which is set aside. So is a journal that is 4,096 terms behind.
- A batch is protected once its member knows it to be committed.

## Why the storms missed it

They kept the bad disks a minority of every past set of voters, and had no map. `parting_world.py` has the real `Membership` and `Hindsight`, and puts founders back whole. Every storm now checks each snapshot, also with any number of disks harmed.
At first only 12 of 30 such storms had a stale start, since late messages warned the founders. A cut now loses those too.
`OldMajority` changes the voters in the second history. `test_storms_on_files.py` runs four kinds of storm on the real files, and ends two of them with a minority dead. Its first run found [an empty leader](bugs/outdated_founders_elected_an_empty_one.md).

## The rules, as of 0.9.0

A journal that lacks a committed change gets no vote and stops leading, and no node or client that knows of the change takes its answers. A member that starts listens for 1 s. It learns of a change from any member, from the map, which later nodes send it, from an added machine in its cluster file, or from `secrets/voters-term`, a JSON array of the map's `origin` and `voters_term`.
Founders that have none of these cannot know.

| if a leader's journal lacks what a member has committed | the member |
| --- | --- |
| and has a salvage | Sets its files aside, and follows. |
| and has a later change of voters, and some member went from that history to this one | The same. It ran a stale store: `status` says so, and no object is deleted. |
| otherwise, or if both have changed their voters | Keeps its files, and waits for an operator. |

Each change records who had followed its leader. A member that finds itself there knows that its disk went back, and tells the others.
