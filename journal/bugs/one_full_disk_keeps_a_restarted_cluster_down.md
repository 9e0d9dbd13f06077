# One full disk kept a restarted cluster down

**Found by** a model that tested the changes to the cluster.

**It showed** before any release. One node's journal could not start, and a cold start waits for all.

**Cause.** The first fix of [`journal_trusts_a_record_whose_sync_failed`](journal_trusts_a_record_whose_sync_failed.md) copied the batches to a new file, which takes room.

**Fix.** Only the last record can be missing from the disk, and that is written again in place.

**Test.** `tests/consensus/test_failed_journal_writes.py`.
