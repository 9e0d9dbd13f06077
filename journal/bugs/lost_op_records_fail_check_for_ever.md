# A store that lost op records failed `check` for ever

**Found by** a model that tested upgrades.

**How it showed.** [An earlier release lost op records](gc_beside_a_round_forgets_op_ids.md). `check` reported each for as long as a ref held its commit, and exited 1, so its status no longer told of a new loss.

**Cause.** The finding stays true: a resubmission would run the operation again. Nothing let an operator say that it was known.

**Fix.** `accept-refs` gives up the records that are gone, and says how many, with the first 20 op ids. The commits are listed under `collector/unrecorded/`, so a record that is lost later is reported.
A run that settles a mix-up gives up none, since it would hide findings that nobody has seen.

| not built | why |
| --- | --- |
| Making a record again from its commit | The commit lacks the request's hash, so a resubmission would be told that its op id was reused. Nor can it help where the operation has run twice. |
| Having `check` note what it reported | `check` must work where it cannot write, and must not take a shared folder's turn. |

**Cost.** With no mix-up, `accept-refs` reads every commit, so a large store needs a longer timeout. The refs keep about 55 bytes for each record.

**Tests.** The last two in `tests/simulation/test_lost_op_records.py`.
