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

## The rules, case by case, as of 0.9.0

- To name audio that another token uploaded, a client must prove that it has the bytes.

| on a protected branch | who may |
| --- | --- |
| `enrich`, which also computes detached values again, and a merge that only adds | Any writer |
| A merge or revert that replaces, removes or restores anything, or makes or undoes a revert that refuses merges. Any call that changes a column's type, other than from the null type. | An administrator, a token with `--can-replace`, or for its own producers' values one with `--producers` |
| `import`, `attach`, `remove`, `detach`, and deleting the branch | Nobody, until `branch unprotect` |

A merge also replaces if it overrules work that the branch never had: if it brings a ruling by `prefer`, or a correction of what another token wrote on another branch,
or if `prefer="into"` keeps the caller's own value against another's.
A job may correct its own work. If another job then brings the value that was corrected, that merge counts it as `suppressed`.

Protection holds in a folder too, where every writer is an administrator.

| with `--producers 'asr-*'` | on a protected branch | on any other |
| --- | --- | --- |
| Write under `asr-v2` | By `enrich`, a merge or a revert, which may also replace and detach | Yes |
| Write under `score` | No | Only by a merge or a revert, so it can merge the trunk into its own branch |
| Import, with the `import/` keys | By a merge. To replace or remove takes `--can-replace`. | Yes |

On a protected branch it may not hide or show another producer's values either, by removing, replacing or restoring their row, even with `--can-replace`. It may rerun an import that was reverted.

- Reading or writing under a restricted prefix takes `--reads`, or an administrator with no `--refs`. Others are `Unauthorized`, whether they ask by name, commit id or op id.

- Such refs take no links. `hedgerow restrict` alone lists the prefixes, which may not overlap.

- A restore keeps the rule. Whoever can open a folder or a backup reads all of it.

Clients use only a node's first port. No token opens the others, which need `peer.secret` or the nodes' certificate, `node.pem` with `node.key`.
`ca.key` signs the certificates of new hosts. Every node needs the whole `secrets/` folder. Give clients only `ca.pem`, and administrators `admin.token`.
