# A move by hard links passes for a deletion

**Found by** a model that tested the operator's tools.

**It showed** on a cluster of one node. `cp -al` and `rm -r` move its data folder while it runs. Eight writes are confirmed from 3 s afterwards, and all are gone once it starts on the new folder. Moving the folder or its contents with `mv` loses nothing.

**Cause.** A hard link opens no file, so `Anchor` sees no copy, and lets the node make its folder again.

**Fix.** None yet.

**Test.** [The script](scripts/move_by_hard_links_passes_for_a_deletion.py).
