# `enrich` takes a `fn` that overwrites nothing for spoiled

**Found by** a model that tested the clients.

**It showed** with a `fn` that writes a file for each sample and refuses to overwrite one. One corrupt clip of 128 cost 10 workers and 24 sound samples, where 0.7.0 gave up only that clip. A `fn` that fails on half of its calls at random cost 40 workers and 6 of 640 samples, where 0.7.0 finished.

**Cause.** After a sample fails, the command calls `fn` again on a batch that is committed. If that fails, it ends the worker, with the halves that it had computed, and each death counts against the batch's samples.

**Fix.** The worker first goes on with its batch. If `fn` works on any more of it, the test told nothing, and is not made again. Otherwise it commits what it has computed before it ends, so a death costs time and no sample.

**Test.** `test_a_fn_that_refuses_any_sample_that_it_has_had_loses_no_sound_one`, and `scripts/enrich_takes_a_fn_that_overwrites_nothing_for_spoiled.py`.
