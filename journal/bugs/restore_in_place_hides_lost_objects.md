# A restore in place did not mention lost objects

**Found by** a model that tested losses. No release has it.

**How it showed.** A backup lacked an object that only earlier commits need. A restore elsewhere said so, but one in place said only "The store is restored."

**Cause.** A restore in place copies nothing, and the backup noted only what its refs lack.

**Fix.** The backup also notes how many lost objects its commits name, in `lacking-objects`. One that was made without the note gets it from its next run.

**Test.** `test_a_restore_in_place_counts_what_one_elsewhere_does` in `tests/backup/test_lost_audio_in_history.py`.
