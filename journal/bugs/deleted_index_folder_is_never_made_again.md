# A deleted `index/` was never made again

**Found by** a model that tested voters and their addresses.

**How it showed.** The node kept 12 million rows' tables in memory, and logged a failure every second.

**Cause.** A shard made its folder only once, which only a folder's processes need.

**Fix.** A node's shard makes it whenever it writes.

**Test.** `tests/index/test_holders.py`.
