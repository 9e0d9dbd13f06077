# An outage brought back a withdrawn clip

**Found by** a model that tested imports.

**How it showed.** During a rerun from the folder above, a bucket was away for 10 s. A withdrawn clip came back under a longer id.

**Cause.** A clip that could not be compared had no twin, and was then read after all.

**Fix.** An outage stops the import, and any other failure holds for the later read. See [the decision](../sources-in-one-version.md).

**Test.** `test_a_clip_that_could_not_be_compared_does_not_come_back`, in `tests/corpus/test_corpus_faulty_sources.py`.
