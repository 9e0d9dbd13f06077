# Reading a dump of Lhotse cuts as a table changed their audio

**Fixed since** by [corrections without guesses](../corrections-without-guesses.md). Such a dump is refused, and under `--no-audio` its cells are written as they are. `test_an_edit_of_text_in_a_json_dump_of_cuts_is_refused_or_lands` shows both. What follows is of 0.6.0.

**Found by** a model that tested [the fix for dumps](nemo_correction_with_ids_doubles_the_corpus.md), which caused it. No release has it.

**How it showed.** Under `--replace`, a whole file that was a little longer than stated was trimmed, and lost its keys. Removed one-channel cuts came back with both channels. An edited `start` landed beside the old place.

**Cause.** Such a dump was given to the table reader, which took `source` for the audio.

**Fix.** That is undone, and Lhotse's reader has the dump again. So an edit of `text` in it is lost again, as in 0.5.0, since that reader makes the column from the supervisions. That stays open. The round trips of cuts now name `--format jsonl`.

**Test.** Three tests of dumps of cuts in `tests/corpus/test_corpus_dumps.py`. `test_an_edit_of_text_in_a_json_dump_of_cuts_lands_or_is_reported` is expected to fail.
