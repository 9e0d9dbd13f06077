# A stricter witness on subsets, and four other checkers

A model that wrote none of these checkers reviewed them, and broke the source on purpose to see what each noticed.

| checker | what it let pass | now |
| --- | --- | --- |
| The witness, on subsets | Its few random histories seldom reach a subset's refusals, and it knew nothing of undos that missed a row. | `missed_undos.py` allows and demands that refusal. `test_laws_on_subsets.py` switches each of five checks off, and the witness must complain. |
| The witness, on direction | Any two refusals agreed. | Each cell that one direction names, the other names too, unless a subset explains it. |
| The witness, on protection | Either answer to a revert that started from a subset's source. | A plain writer's revert is refused if it changes any cell. |
| The witness, on reverts | A conflict could omit cells. | It names all that changed since. Only a key whose row the branch never had is passed over. |
| Listings | No test had a second ask complete one. | A node that was cut off does, since it has stayed whole. |
| Restarts with the scrub on | The scrub had mended the loss before the test looked, so a node that denied the copy passed. | Repair's reads wait until the test has looked. The preconditions are those of the case without a scrub. |
| The journal's retries | A commit that answered with no revision, or large commits that failed every other time. | The revision is demanded, and four large commits must land in a row. |
| Readers of the present | Two answers for one time overwrote each other, and no reader had to be answered between writes. | All answers are kept, and one must lie between the first write and the last. |

Two needed nothing. A backup must read exactly its new packs, since only they tell what a ref reaches.
`open_bucket` differs from what a node opens only by the file that notes a refused size, and both tests of the bucket's probe open it as a node does.

## A second review

Another model found the witness's new excuses too wide, and a third narrowed them. `test_laws_on_subsets.py` plants each of these faults, and the earlier witness passed them all.

| what it let pass | now |
| --- | --- |
| A refusal for an undo that was reverted, or that another subset's branch had made. | The undo must be the target's own, and may still stand. |
| A refusal of a value that was written again, that a job of the branch wrote, or that the target has. | The offer may be the very write that was missed, and the merge would take it. |
| Any two refusals, if either had a clash of types. A rival that an undo had also missed could go unnamed. | Both directions name the same, but for a clash that rests on which of two rival rows wins. Every certain rival is named, unless its own column clashes. |

It also learned two things that the store does: an undo covers what came with a newer subset, and a missed value that `prefer` takes is no new revision.
`subset_histories.py` searches around these rules. It found the detach that missed a newer subset's values in 4 of 60 histories, and nothing else in the store.

The test of the advice for a missed undo had lost its look at both branches after the fork's merge. Without it, an undo that also reached the source passed.

## A third review

A model that tested these fixes found that the second round had also loosened the witness.

| what it let pass | now |
| --- | --- |
| A merge past a standing undo, once any like undo was reverted, on any subset, before or after. That hid [a wrong merge](bugs/undo_on_a_subset_misses_what_it_left_out.md). | Only a detach that repeated a standing one of its own subset ends with that one. Three stories in `test_laws_on_subsets.py` hold it to this. |
| A refusal of a cell that the revert had reached, and that a later subset left out. | It complains. This is [an open bug](bugs/undo_on_a_subset_misses_what_it_left_out.md), which a long search can meet. |
| A refusal after the revert of a commit that came with another trunk's subset. | Still allowed. The revert did miss that value, law 6 keeps it out, and the manual now says so. |

It still demands a detach's refusal only for the branch's own subset and the newest that it merged, on the same line. The open bugs beyond that have expected failures in `tests/behaviour/test_undoing_across_subsets.py`.
