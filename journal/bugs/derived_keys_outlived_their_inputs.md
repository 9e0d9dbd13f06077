# A computed value outlived the input that it came from

**Found by** a model that tested the store as a lab's data lead.

**How it showed.** After texts and transcripts were corrected, `enrich` found nothing to do, and succeeded. The values that were computed from them stayed wrong.

**Cause.** Nothing recorded what a value was computed from.

**Fix.** Each batch records its inputs and its commit, and `enrich` also computes the values whose inputs differ now. See [stale keys](../stale-keys.md).

**Cost.** About 2% of a run with a free `fn`, and one more request for a run with nothing to do.

**Test.** `tests/enrich/test_stale_keys.py`, `tests/model/test_stale_against_model.py` and `tests/simulation/test_refresh_races.py`.
