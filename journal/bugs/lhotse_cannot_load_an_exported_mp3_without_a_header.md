# Lhotse cannot load an exported MP3 that has no Xing header

**Found by** a model that tested audio formats.

**How it showed.** The export said nothing, and `load_audio` then got fewer samples than the cut declares.

**Cause.** The cut has the true length. libsndfile, through which Lhotse reads, stops at its own estimate, or at the end of a joined file's first stream.

**What changed.** The report names such clips. They still fail through libsndfile, since an export keeps audio byte for byte.

**Test.** `test_an_export_has_every_clip_of_known_length`, in `tests/corpus/test_parts_against_decoding.py`.
