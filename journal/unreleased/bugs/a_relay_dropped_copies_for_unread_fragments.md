# A relay dropped copies for fragments that nobody had read

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed, and never released. Found by a model that tested the mover, by reading [the argument for relays](../relaying.md) against the code.

**A loss.** A relay let whole copies become fewer, since every owner then verifies its own. But an object that is half recoded has copies *and* fragments, and its owners own the fragments. If they listed them, none took anything, and all the copies were dropped.
So a crash, a new version of the map or a failed read-back during a conversion made the next walk skip the read-back. With disks that stored zeros, the object was gone.

An object with two encodings is now placed. `tests/cluster/replicas/test_relays.py` tries the argument itself on random holdings. The storms could not see this: their disks store every gift rightly.

**Too little protection.** Dead machines can leave rows shorter than k + f. Placing then lowers k, as a put does, but the census and the relays took the layout's k for the right one. With two of five dead, a third of the objects ended in three fragments, which survive one more loss and not two.
Those that had been recoded counted as misplaced, so the keepers kept placing them again. All now ask `Layout.fitting_k`.

Both stories are in `tests/simulation/test_seams_of_moves.py`.
