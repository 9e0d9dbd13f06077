# Parts of a captured MP3 went by an estimate

**Found by** a model that tested audio formats.

**How it showed.** In an MP3 that starts inside a frame, a part that ran to the end held 10.5 of its 27 s.

**Cause.** Where the frames could not be counted, libsndfile's estimate stood in.

**Fix.** Such a file is decoded.

**Test.** `test_lengths_and_parts_are_those_of_a_whole_decoding`, in `tests/corpus/test_parts_against_decoding.py`.
