# A table changes the times of a clip that 0.6.0 cut

**Found by** a model that listed the known bugs of 0.7.0, as W16.

**It showed** as a row whose columns of times no longer said where its audio came from, after a correction with no audio.

**Cause.** 0.6.0 recorded nothing of `--time-columns`.

**Fix.** Two columns that lie a clip's length apart in most rows count as its start and end, and change only with its audio. This was also run on two stores that 0.6.0 wrote.
A start beside a duration stays open, since [nothing can tell it from a score](../times-that-nothing-recorded.md).

**Test.** `tests/corpus/test_corpus_respelt_parts.py`. `test_so_does_the_start_of_one_that_0_6_cut_by_a_duration` is expected to fail.
