# `gc` fails after a restart beside a dead machine

A model that tested the changes of machines found it before 0.8.0. In 0.7.0 the same `gc` takes a second.

**The promise.** A cluster serves without a minority of its machines, and `gc` and `check` outlast an outage of 60 s.

**How it shows.** One node of five dies, and the other four restart before it is called dead. They rebuild its share, and `status` allows one more failure. The next `gc` waits a minute and ends with "too few storage nodes answer, and have caught up, to tell what is stored". A later one works.
In the same state, `snapshot` or `pin` of a whole commit id that never existed times out with `Unavailable`, where 0.7.0 says `NotFound`.

**The cause, by reading.** The map notes that the dead machine may have last copies, so no object is called absent. `silence.probe` reads an object that was never stored, and therefore always fails. After any passing error, `_outlasts` in `service/handlers/collection.py` waits for that probe, and gives up without trying the work again. Here the passing error is the 10 s for which a cold start waits on a partial listing. `resolve_commit` also needs a proof of absence before it asks the refs.

[The script](scripts/gc_fails_after_a_restart_beside_a_dead_machine.py).

**Fix.** `gc` and `check` try again whatever the probe says. The probe's object, and any that the collector deleted, are absent without the dead machine's word. The refs alone say that a commit never existed.

**Test.** `tests/simulation/test_last_copies.py` and `tests/collect/test_unproved_absence.py`.
