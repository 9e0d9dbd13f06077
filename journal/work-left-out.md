# Counting what a reverted merge keeps out

**Problem.** A target has seen all that a reverted merge brought, so a later merge passes over it. [Refusals](reverted-merges.md) went by the shape of the history, and each shape that they missed lost rows with `suppressed=0`.

| option | drawback |
| --- | --- |
| Refuse more shapes | It had been done five times. And some must be let in: a team reverts a merge down and merges up, and every fork of the trunk then shows rows that the revert keeps out. |
| Compare every segment that both sides know and hold differently | A trunk with duplicates would pay for all of them in each merge. |
| Start from each revert that the source lacks, and count (chosen) | It costs up to the size of those reverts. |

The refusals stay as they were, and `engine/merging/left_out.py` counts behind them, so no merge gains a conflict. A cell that the revert wrote counts if all of these hold:

- The source shows its content, and the merge rules leave that out for a removal with the revert's time.
- Nobody ever restored that removal. Otherwise the target took the work, and lost it later.
- Followed back from the source, to the first parent that has it, the content does not pass through the reverted merge.
- The merge has not counted it as news already.

The keys that the source shows for such a row count with it. A merge that finds any notes its source, so an exact repeat counts nothing. One with further commits counts them again.

**Which reverts.** Every merge now carries a list of them. It refuses nothing, which is what went wrong when entries were first carried. Format 3 has no such list, so there they are found among the segments that only the target has.
That alone would have served for new stores too, but a subset can bring a revert's removal without its segment.

**Cost.** Nothing for the kept plan of one write, or a source that has the target's reverts. Any other compares segment states for each revert that it lacks and that [can concern it](screening-reverts.md), and reads only the cells that
[those leave in reach](bugs/every_small_merge_pays_for_earlier_reverts.md). In a store of format 3, such a merge also goes through the old contested segments that the source lacks, reading each once for each process.

**Checks.** The witness of `tests/laws/` holds every merge to this, from observed states alone. `test_reverted_work.py` drives it with forks of jobs, subsets and reverts on two trunks.
