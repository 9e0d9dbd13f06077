# An export took `tgt_text` beside `text_tn` or `source_text`

**Found by** a model that tested [the fix for an empty transcript](empty_text_cell_strips_export_of_transcripts.md).

**How it showed.** Every row's translation was exported as its transcript, with status 0. And one empty `text` now stopped an export beside `transcript_version`, which that fix caused.

**Cause.** `tgt_text` is a usual name, so it ranked before those, and was compared only with earlier ones. Any character counted as words.

**Fix.** It is compared with them too. A column with an unusual name is a rival only where it holds two words. It costs nothing more.

**Test.** New cases of the two tests of transcripts in `tests/corpus/test_export_is_right.py`.
