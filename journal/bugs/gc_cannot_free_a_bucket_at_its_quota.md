# `gc` could not free a bucket that was at its quota

**Found by** a model that tested the operator's tools. 96% of the bucket was garbage, and `gc` failed on a refused upload, having freed nothing.

**Cause.** Entries of the log are erased before their objects go, and erasing in a block that has moved out stores a new block. Large ledgers and the record of survivors are objects too. A bucket has no reserve, and another program can take a disk's.

**Fix.** A block that cannot be stored goes back into the refs, and `LOG_MOVED` goes back with it, so a later round moves it out again. One of over 2 MiB goes back in several transactions, from its start, while its object has the rest. A ledger stays in the refs, and the record of survivors is skipped.

**Cost.** The refs grow until there is room: by up to 64 MiB for each try of a collection, after which that try fails as before. So a block of over 64 MiB still needs room, as does the ledger of an epoch with over 100,000 objects.

**Test.** `tests/simulation/test_gc_without_room.py`.
