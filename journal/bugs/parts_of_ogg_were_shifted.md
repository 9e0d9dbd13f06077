# Parts of Vorbis and Opus were shifted

**Found by** a model that tested audio formats.

**How it showed.** By 18 ms on the last page, by 0.8 s in a trimmed file, and by 3 s after a gap in its positions.

**Cause.** libsndfile seeks by the pages' positions, and lengths count samples.

**Fix.** The recording is decoded from its start, once. See [the decision](../one-clock-for-audio.md).

**Cost.** One decoding of each recording, kept in `TMPDIR`.

**Test.** `test_lengths_and_parts_are_those_of_a_whole_decoding`, in `tests/corpus/test_parts_against_decoding.py`.
