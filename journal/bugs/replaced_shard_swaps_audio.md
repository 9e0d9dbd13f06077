# A replaced shard swapped its samples' audio

**Found by** a model that tested imports.

**How it showed.** A tar was replaced during an import, in a bucket or by a rename on a disk. Each sample got another's audio, with status 0.

**Cause.** Offsets from one version were read in another.

**Fix.** Each read demands the ETag, or the inode, size and time, of the first sight. See [the decision](../sources-in-one-version.md).

**Cost.** A source that is only touched stops the import too.

**Test.** `test_a_tar_that_is_replaced_after_the_first_pass_stops_the_import`, in `tests/corpus/test_corpus_faulty_sources.py`.
