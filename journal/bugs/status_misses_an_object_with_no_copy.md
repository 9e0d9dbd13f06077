# `status` missed an object of which no node had a copy

**Found by** a model that mended `status`, by reading. Every release has it.

**How it showed.** Every copy's file was gone. `check` reported the object and reads of it failed, but `status` counted nothing missing, and allowed a failure.

**Cause.** A keeper does not know what the refs hold. It took a name that no node has for garbage whose deletion it had missed. And when copies vanished it began a new catalog, which forgot them.

**Fix.** Before a catalog is given up, the copies that it lists and the disk lacks are wanted, up to 1,000. One that no node can give, and that none has deleted, gets a note in `repair/lost/`, and counts as beyond repair.
The note goes when the object is back or deleted, or when its epoch's ledger shows that it was never published. It is no `wanted` note, since that would keep a majority from saying that the object is absent.

`check` has the last word: it adds the notes that are missing, as after the loss of whole disks, and drops those of garbage. It also marks the parts and segments that are gone and that no ref shows. Those are still reported, but hold back no failure.

**Cost.** Garbage that vanishes on every node counts until the next `check`. A bucket has no keepers, so only `check` finds its losses.

**Left as it is.** A *damaged* part that only history names still allows no failure. Earlier commits are readable, and each copy may hold the last of some pages, so no failure is known to be safe.

**Tests.** The last three in `tests/cluster/replicas/test_lost_copies.py`, and `tests/behaviour/test_status_of_losses.py`.
