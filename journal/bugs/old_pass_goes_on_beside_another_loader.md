# An old pass goes on beside another loader

**Found by** a model that tested the last fixes of the training loaders.

**It showed** as other batches after a resume between epochs, with no error: for two of torchdata's loaders of streams, and for a loader with a state beside one with none. With `max_steps`, the first pair was refused.

**Cause.** Neither was carried through the epoch's end, so Lightning gave the old pass's state to the new one, or dropped a state that spans epochs.

**Fix.** Every loader with a state has a track, whatever is beside it, and between epochs Lightning's own states are dropped for all of them. A stale `seek` of any dataset that no state has moved is still refused.

**Test.** `tests/pytorch/test_states_of_an_epoch.py`.
