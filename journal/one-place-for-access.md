# Access is ruled in one module, and protection lives in the ref

**Problem.** In a trial of 0.3.0, a new writer's token overwrote the trunk's transcripts, deleted another team's branch, and signed with
someone else's name. A token had one of three ranks, and the front checked only that.

**Shape.** Three facts decide a request, and they become known at three times: its target, on arrival; whether that is protected, when the
operation reads the ref; and whether it supersedes anything, when it has a plan. So `api/access.py` has every rule, `serve` asks it for a
`Permit` before any handler runs, and the engine shows the later facts to that permit. A request that declares nothing is refused to
a limited token and on a protected branch. `tests/cluster/front/test_access_table.py` fails until a new request has an entry.

| where protection is kept | verdict |
| --- | --- |
| A list that fronts cache, like the tokens | A write could land up to 2 s after `protect` returned. |
| A key of its own | Every operation reads one more key, and every batch needs one more guard. |
| A flag in the ref | Kept. Every operation reads the ref and every change swaps it. A proposal that was planned before the flag is stale. |

Only the last was built. The worry was that `protect`, a plain swap, would starve behind a busy trunk's queue. It did not: beside 64 threads
that landed about 500 one-row cycles a second on three local nodes, 20 calls took 0.03 s at the median and 0.15 s at most.

**Choices at the edges.**

- A replay is checked against the token, but not against protection. It changes nothing, and a job that is run again must get its first answers.
- `enrich` may restore a detached value without `--can-replace`. That is what a detach is for, and a fill takes no value away.
- The usual merge reuses the plan of its fork. If that plan supersedes but no longer fits the trunk, as when it was merged before, it is
  planned again before it is refused.
- `author` stays as the client gives it, since many people may share a job's token. `Commit.token` is the part that can be trusted.
- `--refs` with `--access read` is refused. It would look like a limit on reading, and be none.

## A token's own producers

**Problem.** One team's token filled another's producer with junk on a protected trunk. The owner's run then computed nothing, and succeeded.

A request now also names the producer that it writes under, which `admit` checks. A merge or a revert names none, so its plan reports an `Effect`:
the producers whose cells it changes, and those of which it supersedes something.

| how a plan tells what it changes | verdict |
| --- | --- |
| The producers of the segments that it holds | It would refuse a team that merged the trunk into its branch, where others' values only moved to an equal row. |
| The counts of each column | A replacement, or a removal that is only brought, leaves them equal. |
| The rulings: a cell that changes, or whose row leaves or comes | Kept. The draft has a set of producers where it had one flag. |

- The usual merge reuses a stored plan, which has only that flag. It does so if the write's own segments show that it is allowed, and otherwise plans in full. So every refusal comes from one call, in `Draft.finish`.
- `import` is no team's. Any token may write under it, and replacing there takes `--can-replace`.
- To hide or show another producer's values counts as changing them, so `--can-replace` does not let such a token remove a row that has any. The [rerun of a reverted import](bugs/team_is_refused_its_own_rerun_and_revert.md) is spared.
- An administrator cannot have `--producers`, since it could unprotect the branch or make another token.
