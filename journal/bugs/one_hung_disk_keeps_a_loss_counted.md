# One hung disk kept another node counting a loss

**Found by** a model that read the keeper, and repeated in the simulator.

**How it showed.** An object was back on its owners, but a spare went on counting it as beyond repair while any node's disk hung.

**Cause.** The review of losses waited for every node's answer, with no limit.

**Fix.** It gives up on stragglers, as readers do. It forgets a loss only after it has read the object, so a missing answer does no harm.

**Test.** `tests/simulation/test_review_of_losses.py`.
