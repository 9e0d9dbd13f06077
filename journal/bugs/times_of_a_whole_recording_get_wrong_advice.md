# Cleared times in a whole recording got wrong advice

**Found by** a model that tested the importer's fixes. Reproducing it showed the second fault.

**How it showed.** A correction with empty times was told to give `payload_start` in seconds. Following that advice, or changing only `end_ms`, left the old `payload_duration` with exit status 0, so an export had the old span.

**Cause.** There was one message for all new times. Only columns named `end` and `duration` counted as ends, and a column `payload_start` turned the whole check off.

**Fix.** Any name for an end or a duration counts. Each changed time needs its own column of place, and the report names those, and says to leave them empty if the times are.

**Test.** `test_the_advice_for_times_in_a_whole_recording_works` in `tests/corpus/test_corpus_corrections.py`.
