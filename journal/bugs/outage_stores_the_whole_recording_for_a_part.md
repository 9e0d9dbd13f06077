# An outage stored the whole recording for each part

**Found by** a model that tested imports.

**How it showed.** A bucket was away for 10 s during the import of a table with times in samples. Each part got its whole recording, with status 0.

**Cause.** A failed look at the recording's rate gave a default, in the trust that the later read would fail too.

**Fix.** An outage stops the import. A source that was refused once stays refused for that import, and a row whose rate is unknown is reported. See [the decision](../sources-in-one-version.md).

**Test.** `test_a_recording_that_could_not_be_measured_gives_no_part`, in `tests/corpus/test_corpus_faulty_sources.py`.
