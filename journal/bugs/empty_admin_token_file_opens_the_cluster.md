# An empty `admin.token` made every request with no token the administrator's

**Found by** a model that tested the operator's tools. 0.5.0 has it too.

**How it showed.** The token was changed as the manual says, but one node's file ended up empty, as after a redirection whose command failed. That node started, and listed the tokens to a request that had none. Named tokens went on working, so nothing showed.

**Cause.** Any text was taken for a secret, and a missing header counts as an empty token. `peer.secret` was read the same way.

**Fix.** Both files are read in one place, which refuses an empty one by name. It costs nothing.

**Test.** `tests/cluster/settings/test_empty_secrets.py`.
