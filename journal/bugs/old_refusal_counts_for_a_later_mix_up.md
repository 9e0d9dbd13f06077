# An old refusal of `accept-refs` counted in a later mix-up

**Found by** a model that tested [the repetition](older_metadata_after_a_gc_loses_every_pin.md) of that command.

**How it showed.** It was refused for a lost block, and the operator ended that mix-up without accepting. In a later one the first call was accepted, and `gc` then deleted the block that the newer metadata needed.

**Cause.** The note of a refusal held only the call's id, and only an acceptance removed it.

**Fix.** It also holds the marks that the metadata did not know, which differ in each mix-up. A repetition counts only while they are the same. It costs one more listing.

**Test.** `test_a_refusal_does_not_count_in_a_later_mix_up` in `tests/simulation/test_upkeep_of_older_refs.py`.
