# Undoing asks the cell's revisions

**Problem.** The union of cells was sound, but its callers guessed. A revert compared contents, `prefer` looked at anchors, and a restore followed any parent with a removal. A model that tested merges showed ten wrong answers.
Three models had agreed with the engine, since they made the same guesses.

## What a cell does not say

It has names, but not which write a revert's put carries on, nor where a superseded row lies.

| option | result |
| --- | --- |
| Compare the standing names alone | Not built. A revert's put is new, so "revert the later commit first" would never help. |
| Judge by the times of puts and removals | Not built. "Detach, write, detach, revert that" and "detach, write, revert both" give the same cell, and need different answers. |
| Store each put's origin | A new format, and no help for stored cells. |
| Go from a revision to the commit that stored it, and ask its parents' cells (chosen) | `drafting/tracing.py`. It costs a step for each revision since, and only where contents leave the answer open. |

A restore starts from the row that the target lost, unless the source had corrected or reverted that before it withdrew the id. Always taking the target's would undo a redaction that came with the removal.

## Whose withdrawal a revert ends

A revert now puts its commit's withdrawals in the past, and any other refuses it. A job that ran twice is reverted by its two merges, the later first.
That left the revert of a fork's merge, which brings back what the fork's parent withdrew.

| option | why not |
| --- | --- |
| Refuse it if another branch made the withdrawal | One withdrawal in a team's trunk would block the revert of any bad merge of it. |
| Revert the rest, and leave the row out | A revert would no longer restore what its commit removed, and would not say so. |
| Mark the revert's put as provisional | A merge skips segments that it has seen, and the trunk's own forks must yield. |

So the revert succeeds, unless the branch has the withdrawal by a second route. A later merge with a side that has it by another route *renews* it: that side gets a new withdrawal with no content, and the usual rule refuses.
If `prefer` keeps the row, that withdrawal stays in the cell and marks the matter as settled. The merged branch yields, [if it is a fork of the one that merged it](bugs/reverted_merge_down_ends_a_withdrawal_unless_forked.md).

## How it was checked

`tests/laws/test_what_a_client_sees.py` holds seeded histories to properties of scans and counts, with no model. On the old code 53 of 60 seeds failed: 46 for reverted rows that changed an answer, 5 for uncounted work, and one each for a dropped sample and an ended withdrawal.
