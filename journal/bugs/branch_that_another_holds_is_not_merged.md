# A branch that another holds was not merged

**Found by** a model that tested the core.

**How it showed.** `delete_branch` raised `NotMerged`, and `branch prune` left the branch, in two ways. Nothing was lost.

1. Of a pipeline in which each stage forks the last, only the last nine stages were merged with the last one.
2. A job was merged into `team`, which was then forked and deleted by force. The fork holds the job.

**Cause.** 1: a merge recorded only the lines in its source's `forks`, which keeps eight. 2: the search follows merge records, and none leads from a line to its forks.

**Fix.** 1: a merge follows `lineage` beyond those eight, to the nearest 256 lines. It writes a merge record for each. Stages that were merged earlier count once the last is merged again.

2: [a plain walk](../what-counts-as-merged.md) from every head, where the records end in a deleted line. A record at each fork would have made all of a trunk's jobs write one key.

**Test.** `tests/behaviour/test_what_is_merged.py`.
