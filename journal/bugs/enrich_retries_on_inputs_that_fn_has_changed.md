# Enrich retries on inputs that fn has changed

**Found by** a model that tested the clients.

**Promise.** If `fn` raises, only the bad samples are given up, and each other sample ends with the value for its inputs.

**How it shows.** `fn` views a column with `torch.from_dlpack`, which gives no warning, or `torch.from_numpy`, which warns once, and scales it in place. With no bad sample every value is right.
If it then raises for one sample, the others are given again as `fn` left them, and are scaled twice. 58 of 59 committed values were wrong. Arrow calls its buffers immutable, and NumPy's usual views refuse the write, but the guide says nothing.

**Cause.** `Computer._try` gives `fn` the batch's own buffers, and then takes the rows of each retry from the same table.

**Fix.** Each call of `fn` gets its own copy. **Cost:** one more copy of each batch in memory.

**Test.** `test_a_retry_gets_the_inputs_as_they_were` in `tests/enrich/test_enrich_goes_on.py`. [The script](scripts/enrich_retries_on_inputs_that_fn_has_changed.py) first showed it.
