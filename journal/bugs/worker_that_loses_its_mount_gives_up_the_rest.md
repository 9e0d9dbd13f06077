# A worker that loses its mount gives up all the remaining samples

**Found by** a model that tested the fixes of `enrich`. It is new since 0.7.0.

**It showed** as `EnrichmentFailed` in a sound worker, with most of 400 sound clips missing, after another worker had computed one batch and then lost the mount of their linked audio.

**Cause.** A dead link cost its sample one of three tries, whichever worker met it. A worker guessed that the fault was its own, and left, only if it had computed nothing. That was the third such guess, and each was wrong for some history.

**Fix.** No worker guesses. It reports what it could not read, and the coordinator offers that to every other worker once nothing else is ready. A sample is given up when all the live workers have tried it. So a link that is dead for all costs a try in each worker, where it cost three in all. A worker without the mount now waits for the others, and ends as they do.

**Test.** `test_enrich_past_dead_links.py`, and `test_linked_audio_is_given_up_only_if_no_worker_can_read_it`. [The script](scripts/worker_without_the_mount_gives_up_the_others_samples.py) shows it with `--midway`.
