# One front's choice of a holder delayed all the others

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Found by** a model that read the code of holders that follow in bulk, and then by the simulator.

**Cause.** A busy front told only the holder that it asked, and held its claims from the other two for up to 125 ms. But a holder needs every front's claims before it can answer. So when one front of six asked a standby, the mean wait of all rose from 3 to 28 ms, and others strayed too. No answer was wrong.
On 13 machines, two holders that seem to have had the same share each answered in about 170 ms, which fits.

**Fix.** A front that asks a later holder also tells those before it.

**Test.** `test_a_front_that_asks_another_holder_delays_no_other_front`.
