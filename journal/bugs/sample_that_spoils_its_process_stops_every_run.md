# A sample that spoils its process stops every run

**Found by** a model that tested the clients and connectors.

**The promise.** If `fn` raises, exits or kills its process, only the bad samples are given up. Reruns converge to what is missing.

**How it shows.** One of 2,000 samples makes `fn` raise, and so does every later call in that process, as after a failed assertion on a GPU. `hedgerow enrich` stops with 96 samples done.
Each rerun stops at the same place and adds none. The error blames 48 samples, of which 47 are sound. Had the sample killed its process, it would have been isolated.

**The cause.** The worker fails on an earlier success too, and so takes `fn` for broken, as the guide says. But the command then ends, where it would replace a dead worker. Nothing marks the batch, so the next run begins with it.

**Fix.** Under the command, a worker whose `fn` fails on a sample tries one on which it had worked. If that fails too, it exits, so the sample is isolated as a deadly one is. That costs a call for each failure.

`Store.enrich` cannot start a new process, so it notes the batch in which `fn` began to fail. A rerun does all else first, and then that batch in up to 16 parts, of which the one that spoils it is noted in turn. One such sample among 3,000 took four runs, and four among 300 took eleven. The store keeps the last 256 notes. **Cost:** a run that ends on two or more failures calls `fn` once more, on an earlier success.

**Test.** `test_the_command_isolates_a_sample_that_spoils_its_worker`, in `tests/enrich/test_enrich_processes.py`, and `test_reruns_get_past_samples_that_spoil_their_process`. [The script](scripts/sample_that_spoils_its_process_stops_every_run.py) first showed it.
