# Answers about a time

**Problem.** In 0.6.0, `snapshot(at=)` [could still change](bugs/snapshot_at_a_past_time_changes_later.md) in three ways. A slow writer ignored a seal. A reader who could not seal waited 2 s, and for locks that other hosts do not show. And a killed writer's commit was recovered later.

**Decision.** The stamps alone decide. A time is answered only behind a head or a seal that is as late. A seal stays in the ref, and every writer stamps after it. All else is refused: a reader who cannot seal, and a time that has yet to come.
A clock can only choose between that answer and a refusal. `storage/landings.py` went, with the rules on which seals to believe.

## What it gave up

0.6.0 [answered by the writers' recorded clocks](bugs/wrong_clock_spoils_time_travel.md) while a fast clock's stamp lay in the future. We tried to keep that, and it cannot be kept:

1. A reader with no right to write asks about 12:00, behind a head of 12:05. It gets the commit before, and leaves no trace.
2. A host whose clock reads 11:59 commits, and a minute later asks about 12:00.

To that host, all looks just as it does to a right clock after one fast writer, where 0.6.0 answered with the new commit. So one of the two answers must go, and the first is the common one.

| option | why not |
| --- | --- |
| Every reader seals, even behind a later head | Readers with no right to write could ask nothing. |
| Go by recorded clocks only if the jump is over some days | A reader who cannot seal must then be refused in every quiet spell that long. |
| Record no clocks | Once a fast stamp has passed, the times before it would get an old commit with no word. |

**Cost.** After one write or one `log --since` by a clock that is a year ahead, that branch's commits are dated a year ahead, and the times in between are refused. The error names the commits. A seal has the time that was asked for, and not the reader's own, so a question about the past dates nothing.
A reader who cannot seal must give `until`, or name the head, to use `since`.

**Test.** `test_no_answer_changes_whatever_the_clocks_and_the_readers_rights`, in `tests/simulation/test_late_stamps.py`.
