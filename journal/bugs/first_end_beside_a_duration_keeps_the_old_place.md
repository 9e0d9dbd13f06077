# A first end beside a `duration` left the row's place as it was

**Found by** a model that tested corrections. 0.5.0 has it.

**How it showed.** A row placed by `--time-columns cue_in,cue_out` had no end, and a column `duration`. A correction gave it a `cue_out`, which was stored, and an export still gave the old duration.

**Cause.** The `duration` counted as the row's end, so its empty columns were never compared with other rows' ends.

**Fix.** They are for each row with no `payload_duration`. Beside a `duration`, only agreement with other rows' ends counts, so a first score is stored.

**Cost.** Such a correction can cost three scans of three columns, once for each empty column that gets a number.

**Tests.** `test_nor_does_it_beside_a_duration_that_did_not_place_the_row` in `tests/corpus/test_corpus_corrections.py`.
