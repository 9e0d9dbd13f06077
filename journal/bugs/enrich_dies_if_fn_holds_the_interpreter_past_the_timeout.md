# Enrich dies if fn holds the interpreter past the timeout

**Found by** a model that tested the clients.

**Promise.** A live worker may take hours over a batch, and a call is retried for its `timeout`.

**How it shows.** On a healthy cluster, `fn` prepares its rows in Python and then spends 65 s in native code that keeps the interpreter's lock, as pybind11 and Cython do by default.
When it returns, `enrich` raises `Unavailable`: "no answer within 60 s: it did not answer". The store had answered at once, or had not been asked yet. That batch is saved, and a rerun can die in the same way.
It is a race: one of two runs of three batches died so. The script uses 5 s, a timeout of 4 s, and 15 batches.

**Cause.** The threads that read ahead, save and send heartbeats begin a call just as `fn` starts, and then get no turn. Their deadlines pass meanwhile, so `Connection._check` and `Session.exchange` give up without one more try.
Time in which the client itself could not run counts against the store.

**Fix.** A background call that times out while `fn` ran is made again. The commit, in the caller's thread, still ends a run whose store is down.

**Test.** `test_calls_that_time_out_while_fn_runs_end_no_run` in `tests/enrich/test_enrich_goes_on.py`. [The script](scripts/enrich_dies_if_fn_holds_the_interpreter_past_the_timeout.py) first showed it.
