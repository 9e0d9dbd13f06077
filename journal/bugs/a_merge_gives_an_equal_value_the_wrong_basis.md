# A merge gave an equal value the wrong basis

**Found by** a model that tested stale keys.

**How it showed.** A value that was attached directly became stale, and `enrich` overwrote it. A value that was fresh on a branch was stale after its merge, with the same inputs.

**Cause.** Of two equal values, the merge kept the basis at the higher address, whatever its inputs, and whether or not its revision was superseded.

**Fix.** A value with no basis keeps none, and of two bases the merge keeps a fresh one. See [stale keys](../stale-keys.md).

**Test.** `tests/enrich/test_stale_keys.py`, and the producers with few results in the model test and the simulator.
