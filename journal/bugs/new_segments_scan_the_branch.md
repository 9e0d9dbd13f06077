# An import of new segments reads all the branch's ids

**Found by** a model that tested the changes to the importer. It is [fixed](../finding-the-parts-of-a-recording.md) in 0.9.0. 0.5.0 did not search, and could add a clip twice.

**It shows** as about a second for each million rows of the branch, however small the import, if a new row has a start time. `--id-column` avoids it.

**Cause.** The branch may have that part as `NAME@START+DURATION` under any duration. The index finds whole ids by their hashes, so it cannot list those that start alike, and `KnownClips._likely` scans.

**Why 0.8.0 left it.** Asking only for the durations that the row suggests would miss a corrected end, and add the clip twice. A filter on the start of the ids would only move the scan to the store. It needs an index of those.

**Test.** `test_a_new_part_of_a_recording_reads_few_ids` in `tests/corpus/test_corpus_costs.py`.
