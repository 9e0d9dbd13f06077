# Containers gave wrong lengths

**Found by** a model that tested audio formats.

**How it showed.** Pieces of WebM, M4A and WMA got their end time as `import/duration`. An MP4 of two tracks got their sum, and joined AAC its first piece's length.

**Cause.** Our own parsers of their headers.

**Fix.** Those are gone. FFmpeg decodes the first track of audio. See [the decision](../one-clock-for-audio.md).

**Cost.** Such clips are decoded to be measured.

**Test.** `test_lengths_and_parts_are_those_of_a_whole_decoding`, in `tests/corpus/test_parts_against_decoding.py`.
