# Joined Vorbis of two layouts cannot be cut

A model that tested the changes to imports found this. Parts that 0.7.0 cut rightly should stay `unchanged` on a rerun.

If Vorbis streams with different channels or rates follow each other in one file, every part is reported as "its audio cannot be decoded (Not yet implemented in FFmpeg, patches welcome)". Release 0.7.0 cut those of the first stream exactly.

`_trimmed_frames` has FFmpeg decode the whole file, though only its first stream is cut.

[The script](scripts/joined_vorbis_of_two_layouts_cannot_be_cut.py) shows it.

**Fix.** FFmpeg is given the first stream alone.

**Test.** `tests/corpus/test_corpus_inside_a_clip.py`.
