# An export took `tgt_text` beside `text_tn` or `source_text`

**Found by** a model that tested [the fix for an empty transcript](empty_text_cell_strips_export_of_transcripts.md).

**How it showed.** Every row's translation was exported as its transcript, with status 0. And one empty `text` now stopped an export beside `transcript_version`, which that fix caused.

**Cause.** `tgt_text` is a usual name, so it ranked before those, and was compared only with earlier ones. Any character counted as words.

**Fix.** It is compared with them too. A column whose name has a word such as `version` or `author` is no rival. It costs nothing more.
The first mend asked for two words in the rival's cell. A second model showed that this exported "Yes." as silence, took "Ann Lee" for a transcript, and missed `source_transcript`.

**Test.** New cases of the two tests of transcripts in `tests/corpus/test_export_is_right.py`.
