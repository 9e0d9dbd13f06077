# A correction of supervisions cleared an omitted `channel`

**Found by** a model that tested the importer's fixes. No release had this.

**How it showed.** With `--replace --no-audio`, a line with no channel got a null if another line had one, even on a rerun of the same file.

**Cause.** The reader [left the column off that line](supervision_correction_clears_speaker.md), and a column of the file is null where a line lacks it.

**Fix.** Such a line keeps its row's channel. At first it got 0, as in Lhotse, which [was wrong too](correction_writes_a_formats_defaults.md).

**Test.** `test_a_supervision_with_no_channel_has_the_first_on_a_rerun` in `tests/corpus/test_corpus_upgraded_commands.py`.
