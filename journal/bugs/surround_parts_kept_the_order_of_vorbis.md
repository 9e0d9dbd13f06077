# Surround parts kept the order of Vorbis

**Found by** a model that mended the cutting of parts.

**How it showed.** A part of 5.1 Vorbis or Opus had its centre where WAV has the right speaker.

**Cause.** libsndfile gives the channels as the codec orders them.

**Fix.** They are moved to WAV's order, as FFmpeg moves them. Channels that a row numbers, and Opus that names no speakers, stay. The cost: a rerun reports such parts of 0.7.0 as differing, also where the channels were a microphone array's.

**Test.** `tests/corpus/test_corpus_inside_a_clip.py`.
