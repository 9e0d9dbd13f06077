# Dead links keep `enrich` from the sound samples

**Found by** a model that tested the clients and connectors.

**The promise.** Only the bad samples are given up, and reruns converge to what is missing. The changelog says that a dead link no longer stops `enrich`.

**How it shows.** A branch has 1,000 linked clips whose folder is gone, and then 200 stored ones. With `batch_size=16`, every run ends with the first clip's `SourceChanged`, and none of the 200 ever gets its key.
The error names one clip, as it does after a whole run, so nothing says that sound samples were left.

**The cause.** `_without_dead_links` raises after 48 wholly dead batches if this worker has computed nothing. Dead links stay missing, so each run meets the same ones first.
Unlike failures of `fn`, they do not make the worker ask for a batch elsewhere, and a rerun does not go on.

**Fix.** No worker leaves for dead links, and [every worker gets a try](worker_that_loses_its_mount_gives_up_the_rest.md) of them.

**Test.** `tests/corpus/test_enrich_past_dead_links.py`. [The script](scripts/dead_links_keep_enrich_from_the_sound_samples.py) first showed it.
