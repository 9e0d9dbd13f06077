# After a restart, `gc` kept deleted audio and said nothing

**Found by** a model that tested fragments and moves.

**How it showed.** Full disks stayed full after a forced delete.

**Cause.** A cold start spared all parts of the unswept epochs, even those that confirmed rows name.

**Fix.** Those are published. `gc` counts what is still spared, and says how to free it.

**Test.** `tests/simulation/test_unreadable_garbage.py`.
