# Answers about a time

**Problem.** In 0.6.0, `snapshot(at=)` [could still change](bugs/snapshot_at_a_past_time_changes_later.md) in three ways. A slow writer ignored a seal. A reader who could not seal waited 2 s, and for locks that other hosts do not show. And a killed writer's commit was recovered later.

**Decision.** The stamps decide. A time is answered only behind a head or a seal that is as late. A seal stays in the ref, and every writer stamps after it. All else is refused: a reader who cannot seal, and a time that has yet to come.
A clock can only choose between that answer and a refusal. `storage/landings.py` went.

## A fast writer

0.6.0 [answered by the writers' recorded clocks](bugs/wrong_clock_spoils_time_travel.md) while a fast clock's stamp lay in the future. That can change an answer:

1. A reader with no right to write asks about 12:00, behind a head of 12:05. It gets the commit before, and leaves no trace.
2. A host whose clock reads 11:59 commits, and a minute later asks about 12:00.

To that host, all looks just as it does to a right clock after one fast writer. So one of the two answers must go.

| option | result |
| --- | --- |
| Never go by recorded clocks | Built first. One write by a clock a year ahead had `at=now` refused for a year. |
| Every reader seals, even behind a later head | Readers with no right to write could ask nothing. |
| Record no clocks | Once a fast stamp has passed, the times before it would get an old commit with no word. |
| Ask the file server's clock | It is no witness on a local disk, and a wrong one would refuse or misdate every write. Not built. |
| **Go by recorded clocks only in a leap** | Chosen. |

A *leap* is a gap of over 30 days before the next stamp, with the head less than 30 days beyond that stamp. No time in it is answered without a seal, so step 1 cannot happen there.
A smaller jump is refused, and passes by itself. The price falls on a reader who cannot seal, and asks about a long quiet spell that has just ended. The 30 days are a judgement between those two.
A commit also records the seal that it followed. Without that, a fast write turned the answers already given into refusals.

## A fast reader

At first `log --since` sealed too, and one call by a clock a year ahead dated all later commits. But it names no time whose answer must stay. So it polls, and a writer ignores a poll that is over 10 minutes ahead of both its clock and the head.
The seals that 0.6.0 left count as polls, as its writers treated them.

## The disk as a third clock

A fast reader before a right writer looks exactly like a right reader before a slow writer. Hosts that differ share a file server, though, which dates each new file. So where they differ by over 10 minutes, that clock decides.
A reader that is so far ahead of it, and of the head, is refused a seal. A writer that is behind it follows a poll. It costs one empty file, and only in those cases.

Taking all a folder's time from the server would be simpler. But one wrong server would then misdate every commit of hosts that are right. Now it only refuses them a time long after the head. We tested with shifted clocks, and on no real server.

**Left.** One clock that is set forward and back again takes its disk with it, and nothing can tell which reading was right. After a reader has covered the later one, the writer has three choices: a date in its own future, a date that was covered, or no write until then.
A seal takes the first, since its answer must stay. A poll takes the second, as it does for a poller that is ahead of its disk. The third would let one read stop a branch for a year.
Keeping each sealed span with its commit would give better dates, but the list has no bound. A reader who cannot seal must give `until`, or name the head, to use `since`.

**Test.** `test_no_answer_changes_whatever_the_clocks_and_the_readers_rights`, in `tests/simulation/test_late_stamps.py`.
