# A copy back detaches a hidden value that was restored

**Found by** a model that tested the latest fixes of copies.

**It showed** as a missing value, once its row returned. The lab had reverted a copied detach while the row was removed, and then merged unrelated work from a laptop. One store and 0.7.0 keep the value.

**Cause.** The revert does not reach the laptop, since the value is hidden. `LaterCopy._take_back` then detaches all that the laptop keeps out, though it did so in the shared pin already.

**Fix.** None yet.

**Test.** `scripts/copy_back_detaches_a_restored_hidden_value.py`.
