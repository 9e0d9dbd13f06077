# `--whole-recordings` took parts past the end

**Found by** a model that tested imports.

**How it showed.** A segment from 30 to 35 s of a recording of 2 s went in, with status 0.

**Cause.** The option dropped the segment before the only check of it.

**Fix.** The segment stays, and is checked as any other.

**Test.** `test_a_part_past_the_end_of_a_whole_recording_is_reported`, in `tests/corpus/test_corpus_unreported.py`.
