# A node whose data folder is deleted never catches up

**Found by** a model that tested the cluster's newest fixes.

**It showed** after `rm -rf` of one running node's folder, of three. Its journal exited again and again, and `spare_failures` stayed 0 until a restart. In 0.7.0 it was whole again in seconds. [The script](scripts/node_whose_folder_is_deleted_never_catches_up.py) shows it.

**Cause.** A deleted folder now counts as moved, so the node's processes sync nothing. Its supervisor lives on, and gives each new one the same anchor.

**Fix.** None yet.

**Test.** None yet.
