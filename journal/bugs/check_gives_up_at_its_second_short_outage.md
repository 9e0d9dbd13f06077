# `check` gave up at its second short outage

**Found by** a model that tested buckets.

**How it showed.** It outlasted one outage of 20 s, and failed 6 s into the next.

**Cause.** The first failure set the only deadline.

**Fix.** A watcher probes the store after a failure. Once it has seen an outage end, the next failure gets a new deadline, up to 100 times. A first version waited for the probe before it tried again. A tester showed that no probe passes beside a silent witness, so one passing failure ended `gc` there.

**Test.** `tests/simulation/test_gc_in_an_outage.py`.
