# A merged branch turned "not merged" at the next round

**Found by** a model that tested merges.

**It showed** for an untouched copy of a job. The job had been merged into its origin and deleted, the copy merged into `main`, and the origin deleted by force.

**Cause.** The usual job leaves no record of its end. The collector deleted any merge record that such a line gained later, as needless.

**Fix.** It now turns that record into the record of the line's end, which goes to the archive. An unforced delete is also guarded by its merge record, so a merge that lands meanwhile is not forgotten.

**Open.** A process that has just merged a one-write job into its origin deletes it without reading its merge record. If the job was also merged elsewhere, that is forgotten.
It shows only for a copy of the job, after the origin is deleted by force, and merging the copy again mends it. Reading the record would add a call to every job's delete, which a test forbids.
A guard on the record's value needs the depth of the merge, which that process does not know.

**Tests.** `tests/simulation/test_merged_stays_merged.py`. `test_a_copy_of_a_job_that_was_merged_twice_and_deleted_at_once` was the expected failure.

**Fixed since** by a walk from every head before a branch is called not merged. That test passes.
