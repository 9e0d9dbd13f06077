# A container was taken for its codec

**Found by** a model that tested audio formats.

**How it showed.** Parts of MP3 in a WAV file began with up to 166 ms of damage. Parts of ALAC of over 16 bits were stored with 16.

**Cause.** The lead that MP3 needs went by the container, and the table of wide codecs lacked ALAC.

**Fix.** Both go by the codec. See [the decision](../one-clock-for-audio.md).

**Test.** `test_lengths_and_parts_are_those_of_a_whole_decoding`, in `tests/corpus/test_parts_against_decoding.py`.
