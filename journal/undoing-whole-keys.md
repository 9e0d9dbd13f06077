# Undoing a whole key

**Problem.** Reverting a key of 2 million values took 6.6 s, where its merge took 0.03. Beside jobs on other keys it took 21 s, and held one for 7. That is 44 minutes at 800 million.

The code showed four costs. The revert hashed each value on three sides, to learn that nothing had changed. It stored 8 bytes of link for each. It then looked each cell up again, for the revert's reach.
And its plan rested on the count of all attaches, so any job spoiled it, and its reservation held them all.

## Options

Only the last was built. The others were rejected from the code.

| option | why not |
| --- | --- |
| A flag in the state of each undone segment | The removal has no address. Merges, history, reruns and `copy` all find removals by address, on any branch, and each would need a rule. |
| An entry in the log for each, all sharing one object | It would cost least. But the index's announcements, the caches and the collector go by an object's name. |
| Links that an entry implies | Every reader of links needs a rule. |
| **Ordinary removals, made without reading, with a page that counts** | It still puts an object for each 65,536 values, and reads each segment's words and header. |

So the data model is unchanged. Copies, backups, `gc`, `check`, diffs and reviews read the new page through `assemble`, and know nothing of it.

## Only that producer

The counts of a key's columns will not do as a premise: they miss a new key, and a value that arrives for a removed row. Rechecking at the planner loses the race on a busy trunk.
So a manifest's `counts` has a count of commits for each producer. Premises and reservations already compared counts, and needed no change.
A plan that format 5 kept would not raise it, so those are dropped as their packs are read.

## What the tests found

- The first version kept its expectations in a dictionary by version. Where a revert's branch was at the commit's parent, one overwrote the other. The test that switches `whole_commits` off caught it.
- The ordinary histories are so contested that they seldom erase a whole segment. `test_whole_keys_against_model.py` has histories that do, and fails unless each short cut is taken.
  `pytest -p whole_segments` holds every short cut to the long way, under any tests.
- With the new premise dropped, the simulator finds a wrong commit at its first seed.
