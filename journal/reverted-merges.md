# Which merges a reverted merge refuses

**Problem.** A branch has seen every segment that a reverted merge brought. So when the job fixed 20 of its 200 rows and merged again, the
20 arrived, and the other 180 were not even counted as suppressed. Only the very commit that had been merged was refused.

| option | result |
| --- | --- |
| Refuse any source that has the work | Not built. It refuses every worker that forked from the trunk between the merge and its revert. |
| Refuse a source that lacks the merge | Not built. It lets through a job that merged the trunk down before the revert, and blocks a team's trunk for ever. |
| Search the source's history, first parents first, for whether it meets the merged commit or the merge first; exempt a source that has the revert (chosen) | Lines and depths end most searches at the first commit. |
| Let `prefer` override it | No: `prefer="source"` would bring the further commits alone, which is the fault. |

A branch keeps a map of the reverts that stand on it. A change to it counts as a removal, so a revert that lands during a merge makes that plan stale, the kept plan
of the usual one-write merge included. That merge does no new work.

**Wrong guesses.**

- That a revert is always made on the branch that it concerns. One made on a fork and merged back left no entry. Carrying every entry through every merge was
  the first idea, but a team that reverts a merge down, and then merges up, would make the trunk refuse all its own forks. An entry is carried only to the merge's own branch, so the key now names the merge.
- That having a revert means having seen its segments. A revert of a merge that added nothing has none, so every source seemed to have it, and a retry
  turned a refusal into a merge. The random search of the laws found that. Such a revert is now looked for in the history.
- That reverting a revert is the end. Reverting that in turn left the entry cleared.

**Cost.** Median CPU time of 60 one-row merges in a folder, on a shared machine, where runs differ by about 1 ms. A source made from an empty branch knows none of the trunk's reverts.

| version | from an empty branch, few reverts | with 200 standing | from a fork, few | with 200 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 6.2 ms | 6.1 | 6.3 | 5.5 |
| Reading each merged commit in turn | 7.2 | 10.2 | 4.9 | 6.0 |
| Remembering its last segment, and testing all at once (chosen) | 6.7 | 8.6 | 4.6 | 6.4 |

**What is left.** A branch forked from the job before its last commit has part of the work, and is not refused: [the merge counts it](work-left-out.md). A trunk that got the work by merging down, and
has not merged the revert down, is searched back to that merge each time it merges up.

## Merges that brought nothing

The two checkers, each written from the laws, pulled this corner three ways.

| rule for the revert of an empty merge | what broke |
| --- | --- |
| It refuses whatever descends from the source. | An idle branch sits at a commit of the trunk, so every later fork was refused (law 8). |
| It refuses only that very commit. | A retry on the source is a new commit, and was let in (law 4). |
| It refuses nothing if the branch had seen all of the source's segments. | A source whose own commits added nothing was let in, though its merge was reverted. |
| It refuses nothing if the source's commit was already in the branch's history. | Nothing, in 600 random histories of the audit. But the promise is that the branch or commit whose merge was reverted is refused. |
| **If the branch had that commit, it refuses the commit, and what the named branch has added to it. A commit that changed nothing stands for its parent, on both sides.** | Nothing. |

History alone cannot keep the promise. `idle` and `team` are forked at one commit, the empty merge of `idle` is reverted, and each then writes a row. The two histories have
one shape, yet `idle` is "that branch with further commits" and `team` is ordinary work. So the name decides, which a merge records. We first compared it with the name that the next merge was given, which refused other work under a reused name: racing clients showed that within 25 runs. It is now compared with the lines of the further commits.
A fork of `idle` with work of its own is let in, and leaves nothing out. Format 2 did not say which merge a revert undid, so [that is looked up](bugs/branch_whose_empty_merge_040_reverted_is_let_in.md).

Passing over idle commits closed another hole in law 4: a job that retried its import before its merge let in every fork of its real work.

One more wrong guess: that a revert's `segments` are its own. They also list the rows that it brings back, so that the collector keeps them, and a revert whose rows
were back already seemed to be known to any branch that had those rows. It now lists only rows that really return.

## Which sources are refused, as of 0.9.0

| the `Conflict` | what to do |
| --- | --- |
| A removal would take the very row or value that the other side imported or attached later. | `prefer` keeps that side's state. Work that is once left out is suppressed from then on, reruns included. |
| The source's merge was reverted, with or without further commits, or it got that work from such a branch. | Revert the revert. |

The last spares a source that got the work through the reverted merge, or has the revert. If the target already had the merged commit, only that commit and the named branch's further work are refused.
A revert refuses merges on its own branch and that one's forks. Merged elsewhere, it does so only where the reverted merge was made. A source that got the merged commit both ways is judged by the first.
The refusal ends when the revert's undoing is merged in. If the revert changed no value, the undoing of any revert of that merge will do.

Any other source is merged, and `suppressed` counts the rows and values of it that a reverted merge keeps out, on whichever branch the revert was made.
That covers a fork with part of the work, or one that had undone it. A subset whose own merge was reverted is refused, and any other subset of the work is counted or refused. Work that came through the reverted merge is not counted, nor is a repeat of the same merge.
