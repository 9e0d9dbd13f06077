# A token with `--producers` was refused two kinds of its own work

**Found by** a model that tested the limit on producers.

| what was refused on a protected trunk | cause | fix |
| --- | --- | --- |
| The merge of a fork on which the team had reverted its own merge, or undone that revert to repair it | Taking over a revert's note counted as replacing what is no producer's. | It takes the right that the revert itself would, by the producers that this wrote. Going by what the merge changes would let a team's own value carry a revert that refuses another team's job. |
| The corrected rerun of a reverted import, once another team had enriched those rows | Showing hidden keys again counted as changing them. | It counts only where the row's return takes the right to replace. |

**Tests.** `tests/cluster/front/test_producers.py`.
