# A client forgot the nodes of its own URL

**Found by** a model that tested voters and their addresses.

**How it showed.** Two nodes were retired and added again while a process was idle. When the third died, it tried only that.

**Cause.** Addresses that a map had dropped were never used again.

**Fix.** When all known nodes are down, those of the URL are added.

**Test.** `tests/client/http/test_retired_nodes.py`.
