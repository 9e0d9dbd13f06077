# `enrich` takes a `fn` that needs two rows for spoiled

Found by a model that tested the fixes of 0.8.0. It is new since 0.7.0.

**Promise.** A batch on which `fn` raises is split, and only the bad samples are given up.

**How it shows.** `fn` raises on a corrupt clip, and on any single row, as code with a bare `squeeze()` does. Of 255 sound samples, 192 have the key after one run of the command and 240 after two. With 0.7.0, 254 have it after one.

**Cause.** `Computer._try` keeps one row of a batch that worked as `_known_good`. `fn` never worked on that row alone, but its failure there ends the worker, with the halves that it had computed.

**Fix.** The command tries `fn` on the whole of the first batch that worked, and so keeps that batch.

**Test.** `test_a_fn_that_needs_two_rows_is_not_taken_for_spoiled`, in `tests/enrich/test_enrich_processes.py`. [The script](scripts/enrich_takes_a_fn_that_needs_two_rows_for_spoiled.py) first showed it.
