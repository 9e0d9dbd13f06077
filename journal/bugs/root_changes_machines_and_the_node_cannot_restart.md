# A node cannot restart once root has changed the machines from its folder

**Found by** a model that tested the operator's tools, from an earlier one's reading.

**The promise.** An exited process needs no action, and `cluster add` takes the folder that `cluster init` made, on any machine that reaches the nodes.

**How it shows.** A node runs as its own user, as the manual says. Only that user and root can read its secrets. Root runs `cluster add` on the node's folder of settings, which succeeds. At its next start, however much later, the node exits with "cluster.toml is not readable".

**Cause.** `write_private` replaces `cluster.toml` and `secrets/node.pem` with the caller's own files, of mode 0600. By reading, `retire` and `replace` do so too.

**Script.** `scripts/root_changes_machines_and_the_node_cannot_restart.py`.

**Fix.** Root gives such a file to the owner of the old one, or else of its folder.

**Test.** `tests/cluster/node/test_folders_of_operators.py`.
