# A store that lost op records fails `check` for ever (open)

**Found by** a model that tested upgrades.

**How it shows.** [An earlier release lost op records](gc_beside_a_round_forgets_op_ids.md). `check` reports each for as long as a ref holds its commit, and exits 1, so its status no longer tells of a new loss. Its count and findings still do.

**Cause.** The finding stays true: a resubmission would run the operation again.

**Open.** We weighed two cures, and built neither.
A record could be made again from its commit, but the commit lacks the request's hash. A resubmission would then be told that its op id was used for another request, and a caller who believes that sends it under a new one. Nor can that help where the operation has run twice.
`accept-refs` could give the records up, but an operator who runs it for a mix-up would then hide findings that nobody has seen.

**Test.** The expected failure in `tests/simulation/test_lost_op_records.py`.
