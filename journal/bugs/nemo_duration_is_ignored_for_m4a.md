# A NeMo duration was ignored for M4A, WebM and AAC

**Found by** a model that tested audio formats.

**How it showed.** A line for a file's first 2 s got all 20, with status 0.

**Cause.** A file that libsndfile could not open was taken to be short enough.

**Fix.** FFmpeg measures and cuts it.

**Test.** `test_a_nemo_duration_is_the_beginning_of_any_kind`, in `tests/corpus/test_parts_against_decoding.py`.
