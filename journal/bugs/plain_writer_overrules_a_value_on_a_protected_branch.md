# A plain writer overruled another's value by merging first

**Found by** a model that tested tokens and protected branches.

**How it showed.** It merged a team's branch into its own with `prefer`, and that into the protected branch. The team's merge then counted nothing, and its value was not there.

**Cause.** A merge needed the right to replace only if it superseded what the target had.

**Fix.** There are four ways to supersede what the target has yet to get.

| way | now |
| --- | --- |
| `prefer`, on the source | It takes the right. Its put is known by having no time. |
| Merging first, and then merging the other's branch with `prefer="into"` | It takes the right if the value that stays is the caller's and the loser is not. Yielding to someone else's value takes none, as before. |
| Replacing what another token wrote on another branch | It takes the right (`engine/drafting/overruling.py`). |
| Writing the same value, and then replacing it | That is also how a job corrects itself, so it merges. A protected branch counts the other's value as `suppressed` when it comes. |

**Cost.** A merge into a protected branch puts every replaced value to the rules, and for a plain writer reads its writers' commits.

**Wrong guesses.** That `prefer="into"` should always take the right: a job that just yields to the trunk needs none, and the table of access tests said so.
And that the puts name every writer. Equal work is one put with one time, so a job that had written the team's value itself, and merged the team's branch, hid it. The check now also asks the index for the first writes that the merge brings.

**Tests.** `tests/behaviour/test_plain_writers.py`.
