# An undo on a subset's branch missed what the subset had left out

**Found by** models that tested merges and copies, over several rounds.

**How it showed.** A subset's branch reverted a commit from before the subset, or detached a key without ids. It then merged the subset's source, and the rows that came had the undone values, against law 6.

**Cause.** A branch can store no removal for a row that it lacks. Storing one anyway would take values from held-out rows when the branch is merged back.

**The first fix,** in 0.6.0, was a note in the commit, by which the branch refused such a merge. It bred these:

| fault | what was done |
| --- | --- |
| The note spread to plain trunks, and to other splits. They refused jobs in one order of merging only. | It went only to branches of the same subset. So the source itself, and any plain trunk, kept what the revert missed. |
| After 200 jobs that each detached a key, an unrelated merge took 145 ms, where it had taken 8. | The note's key named the segments that it could concern. |
| The advice in the refusal failed, or wiped good values. | Other advice for a revert than for a detach. |
| What came with a newer subset was not covered. | A second kind of note named the newest source. It missed a trunk with no commit of its own, a subset that came through a plain trunk, and values replaced between two subsets. |
| Two equal undos needed two reverts. | One revert ended both notes. That let a wrong merge through, and the witness had been taught the same rule, so it was undone. |
| A nested subset was refused for a value that the revert had reached. | Nothing: the note did not say which rows those were. |
| `copy` could send no note, and a revert on a copied subset brought a row without its values. | Nothing: a note names one store's commits. |

**Fix.** [The notes went](../subsets-keep-removals.md). A revert that lacks part of its commit is refused, and a detach takes the values that the branch has.
Refusing had been weighed and dropped, because it stops programs that 0.5.0 ran. That was the wrong guess: it cost 280 lines, and seven known issues.

**Tests.** `tests/behaviour/test_undoing_on_a_subset.py`, and `tests/format/test_stored_subsets.py` for the notes that stores still have.
