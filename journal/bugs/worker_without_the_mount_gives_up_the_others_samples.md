# A worker without the mount gives up the others' samples

Found by a model that tested the fixes of 0.8.0. It is new since 0.7.0.

**Promise.** Only bad samples are given up, and after a run each of the others has its value.

**How it shows.** Two commands share a run over 400 sound linked clips. One lacks the mount, and the other takes 25 s over its first batch. The sound one ends with `EnrichmentFailed`, and 8 samples have the key. With 0.7.0 all 400 have it.

**Cause.** `_without_dead_links` leaves the run only if the others have committed since it joined, and only after 48 batches. Otherwise one worker uses up every try of each sample, for all of them.

**Fix.** At first it left the run if there was any other worker. Now [every worker gets a try](worker_that_loses_its_mount_gives_up_the_rest.md).

**Test.** `tests/corpus/test_enrich_past_dead_links.py`. [The script](scripts/worker_without_the_mount_gives_up_the_others_samples.py) first showed it.
