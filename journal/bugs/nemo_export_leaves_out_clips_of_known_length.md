# A NeMo export left out clips of known length

**Found by** a model that tested audio formats.

**How it showed.** M4A and WebM clips were reported as undecodable, though each had an `import/duration`.

**Cause.** Exports asked only libsndfile, while imports had parsers too.

**Fix.** Both ask `sound.shape_of`, which decodes what libsndfile does not open.

**Test.** `test_an_export_has_every_clip_of_known_length`, in `tests/corpus/test_parts_against_decoding.py`.
