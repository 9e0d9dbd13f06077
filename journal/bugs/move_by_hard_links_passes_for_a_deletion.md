# A move by hard links passes for a deletion

**Found by** a model that tested the operator's tools.

**It showed** on a cluster of one node. `cp -al` and `rm -r` move its data folder while it runs. Eight writes are confirmed from 3 s afterwards, and all are gone once it starts on the new folder. Moving the folder or its contents with `mv` loses nothing.

**Cause.** A hard link opens no file, so `Anchor` sees no copy, and lets the node make its folder again.

**Fix.** A `lock` that is deleted, and still has another name, counts as copied.

**Test.** `test_nothing_becomes_durable_in_a_data_folder_that_was_made_again`, and [the script](scripts/move_by_hard_links_passes_for_a_deletion.py).
