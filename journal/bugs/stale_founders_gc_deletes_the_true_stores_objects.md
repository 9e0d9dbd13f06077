# A stale founder's gc deletes the true store's objects

**Found by** a model that tested the core on real clusters.

**The promise.** A cluster loses nothing while a minority of machines are cut off or have old disks. Nothing reachable is collected, and a pin reads the same for ever. The README admits only that a stale store's own writes are set aside.

**How it shows.** One machine has a branch of 5,000 clips, and is copied. The branch is merged and pinned, and the cluster grows to three. The founder is put back from the copy, and cut off. In its stale store the branch is force-deleted, and `gc` runs. The link returns while that deletes.

The two intact machines then lose objects too: in one run each fell to 37 MiB, where other runs had about 57. The pin cannot be read, with "there is no object" or an index that never catches up, and `check` finds objects missing. It is a race, which showed in two of the first eight tries. It did not show when the link returned after the `gc`.

By reading, no user need touch the stale store. Its own collector may free audio that was garbage in the copy, and that the true store has since imported again.

**Cause,** by reading. A process takes the true map from its supervisor before any answer of the refs ends it. `ReplicatedObjects.delete` sends each batch to the machines of the newest map, and `_ask_all` sends the same batch again once a holder names a newer layout. Neither asks the refs again, and a holder deletes whatever it is told to.

**Fix.** A deletion, and a mover's drop, names the term of its map's voters, and a holder that knows later ones refuses it. A process deletes under a new term only after it has asked that journal, which ends one of a stale store. That costs one read for each change of voters.

**Test.** `tests/simulation/test_stale_collectors.py`. [The script](scripts/stale_founders_gc_deletes_the_true_stores_objects.py) first showed it.
