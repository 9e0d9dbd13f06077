# Damage inside a clip was imported

**Found by** a model that mended the cutting of parts.

**How it showed.** An Ogg clip with a damaged page was stored with status 0, and with a length that counted the page which decoders drop. So was FLAC with a damaged frame, or from a pipe and torn inside its last.

**Cause.** Pages and frames were counted, and their checksums were not read.

**Fix.** A FLAC or Ogg clip that is stored whole is reported if it fails one, or if junk lies where a page is missing. Sound parts of damaged FLAC are still cut. It costs about 0.4 s of one core for each GB.

**Not caught.** WAV, MP3, AAC and AMR need have no checksum. A stream that is torn between frames is a valid shorter one.

**Test.** `tests/corpus/test_corpus_inside_a_clip.py`.
