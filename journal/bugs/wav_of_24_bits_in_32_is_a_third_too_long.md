# WAV of 24 bits in 32 was a third too long

**Found by** a model that tested audio formats.

**How it showed.** 6 s were measured as 8.

**Cause.** The size of a frame was computed from the bits alone.

**Fix.** A stated size of four bytes a sample counts. A rerun corrects the old length.

**Test.** `test_lengths_and_parts_are_those_of_a_whole_decoding`, in `tests/corpus/test_parts_against_decoding.py`.
