# A subset keeps removals, and a revert needs its whole commit

**Problem.** A subset held nothing of a removed sample, so a team that merged a newer subset kept a clip that the trunk had withdrawn.
And an undo on a subset's branch could not reach the rows that were left out. 0.6.0 had it leave a note, by which the branch refused them later.
Seven known issues were about those notes: where they travel, when they end, and which newer subsets they cover. Each fix had bred the next, since a note imitated a past that the branch lacked.

**Rules.**

1. A subset is its source less the samples that the filter rejects. No filter rejects a removed sample, so the subset holds its revisions and hidden keys.
2. A revert needs its whole commit. Otherwise it is `InvalidInput`, and writes nothing.
3. A `detach` without ids takes the values that the branch has. Others can arrive later, as on any branch.

The witness, the plain model and the audit were given these first, and each lost its account of the notes and of recalled cells.

## What it is to have had a commit

| test | verdict |
| --- | --- |
| The commit is in the branch's history | It refuses a subset's branch whose filter passes all of the commit, and a branch that got the same work by another merge. |
| Each segment of the commit is seen, or held as the commit holds it | A prototype's. A segment that came in a subset is never seen. So once one of its rows is removed, or the branch had an equal one, the merge that brought it can no longer be reverted. |
| The branch has each put and removal of each cell that the commit changed | Kept. Cells only grow, so no merge takes this away and the plan needs no premise for it. An equal write counts, by law 4, and an equal removal does not. |

The second is the short cut of the third, so the usual revert reads nothing more.

## What older stores need

| they have | what keeps them safe |
| --- | --- |
| Subsets with no removals | `forgotten` and `revivals` still ask the subset's source, now also whether an id is withdrawn. They need no mark of a subset's age: behind a new one they find nothing lacking. |
| Standing notes | `old_undos` refuses a source that lacks the note, or offers more of the segments that the undo was meant for. That is wider than before, and reads no cell. It ends once the branch has had those segments. |
| A `remove` of a row that was gone, noted beside its cell | A new subset keeps such segments seen. At first it did not, and the id counted as only reverted. |

Refusing every source without the note for ever was the first idea. But then each later merge of the trunk needs `prefer="source"`, which settles real rivals unseen.

## What users give up

A `detach` on a subset's branch no longer refuses the values of the other rows. A branch can no longer revert a commit that it never merged, to keep its work out in advance.
