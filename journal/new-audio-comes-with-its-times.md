# New audio comes with all of its row's times

**The problem.** `--replace` keeps the columns that a line omits, so a line with new audio could leave a `start`, an `end` or a `duration` that no longer holds. 0.8.0 [guessed which to clear](times-that-nothing-recorded.md).
A tester's script showed two more wrong rows: a clip of 2 s kept `start=3, end=4` when the correction lay in another folder than the old recording, and one of 5 s kept `duration=1`. That was the guess's third bug.

| option | result |
| --- | --- |
| Mend the guess | It needs the old recording, which may be gone, and cannot tell times that cut a clip from times that say where it came from. |
| Clear every omitted time | It [loses times that cut nothing](bugs/new_path_clears_times_that_cut_nothing.md), which nobody asked for. |
| Ask for the times whenever a line names audio | It refuses a table that only renames files, and every rerun that omits a column. |
| **Ask for them if the payload or its place changes** | Chosen. The table says what holds, and the importer decides nothing. Only lines that lack a time are hashed and compared. |

A time is a cell that can be one, in a column that its name or the key `import/time_columns` marks. So `from=en` and a date need not be given.
Any other cell is stored as given, also where 0.6.0 cut a clip by it and recorded nothing: no stored byte tells such a start from a score, nothing reads it, and the clip is untouched.
That deleted `unrecorded.py`, the clearing of times, and the refusal of any number in a whole recording that lacks the key, and with them the needless refusal of labels.

**What I got wrong.** I took "add the empty columns" for harmless. An old test showed otherwise: with `start_ms,end_ms` beside emptied `start,end`, the importer went by the plainer, empty columns, and stored the whole recording under the new times.
Reporting such a line would have sent users who followed one message to a second. So an empty cell now gives way to a filled one of the same role, as if its column were absent.
That also changes a plain import of a table in which some rows fill only the second set of columns. 0.8.0 stored their whole recordings.

Giving the times was not enough where only `--time-columns` had made them times. A correction without that option stored the whole recording beside them, so it is now reported.
