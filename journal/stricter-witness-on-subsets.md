# A stricter witness on subsets, and four other checkers

A model that wrote none of these checkers reviewed them, and broke the source on purpose to see what each noticed.

| checker | what it let pass | now |
| --- | --- | --- |
| The witness, on subsets | Its few random histories seldom reach a subset's refusals, and it knew nothing of undos that missed a row. | `missed_undos.py` allows and demands that refusal. `test_laws_on_subsets.py` switches each of five checks off, and the witness must complain. |
| The witness, on direction | Any two refusals agreed. | Each cell that one direction names, the other names too, unless a subset explains it or types clash. |
| The witness, on protection | Either answer to a revert that started from a subset's source. | A plain writer's revert is refused if it changes any cell. |
| The witness, on reverts | A conflict could omit cells. | It names all that changed since. Only a key whose row the branch never had is passed over. |
| Listings | No test had a second ask complete one. | A node that was cut off does, since it has stayed whole. |
| Restarts with the scrub on | The scrub had mended the loss before the test looked, so a node that denied the copy passed. | Repair's reads wait until the test has looked. The preconditions are those of the case without a scrub. |
| The journal's retries | A commit that answered with no revision, or large commits that failed every other time. | The revision is demanded, and four large commits must land in a row. |
| Readers of the present | Two answers for one time overwrote each other, and no reader had to be answered between writes. | All answers are kept, and one must lie between the first write and the last. |

Two needed nothing. A backup must read exactly its new packs, since only they tell what a ref reaches.
`open_bucket` differs from what a node opens only by the file that notes a refused size, and both tests of the bucket's probe open it as a node does.
