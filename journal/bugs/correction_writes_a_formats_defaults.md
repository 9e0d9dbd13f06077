# A correction wrote its format's defaults

**Found by** a model that tested the importer's fixes, for a supervision's channel. The rest came from a search for the same mistake.

**How it showed.** Under `--replace --no-audio`, a supervision with no channel got 0 if another line had one. A cut got a start of 0, and lost its channel, speaker, language and gender.
A manifest of recordings cleared `text` and `supervisions`, and an STM file with no labels cleared `label`. All had exit status 0.

**Cause.** Readers fill in what a line omits, and a correction sent every column that it got from them. [Two](supervision_correction_clears_speaker.md) [fixes](supervision_correction_clears_an_omitted_channel.md) had covered only some supervisions.

**Fix.** Under `--replace` a reader leaves out the nulls that it made up, and marks its other defaults. A new row takes those. A row that the branch has, or has removed, takes only the start, duration and channel by which its new audio was cut.

**Cost.** Two look-ups for each chunk that has such a line. The extra pass over supervisions is gone.

**Tests.** `test_a_supervision_that_omits_its_channel_keeps_it` and the four after it in `tests/corpus/test_corpus_corrections.py`.
