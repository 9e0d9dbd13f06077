# `gc` made a full disk fuller

**Found by** a model that tested [the keeping of replaced blocks](older_metadata_after_a_gc_loses_every_pin.md), which brought it. No release has it.

**How it showed.** On a full disk, 4 MB of audio was collected, and the objects grew from 26 to 33 MB. Writes stayed refused, and `gc` freed nothing more even after the week.

**Cause.** A failed put of a block stood for a lack of room. But a full collection writes into the reserve, so its puts succeed on a full disk, and any outage failed them on an empty one. Only rounds released by age.

**Fix.** Before it deletes, a full collection releases those whose week is over, and all if the objects say that they are short of room. A folder asks its disk, and a cluster every node. A bucket is tried with a put, and only a refusal for room counts.

**Cost.** While anything is kept, each full collection makes one call to every node, or puts and deletes 8 MiB. Metadata from before such a release may be too old to read.
What is [spared after a cold start](older_metadata_frees_the_tables_and_blocks_of_the_newer.md) stays until `accept-refs`, since confirmed writes may need it.

**Tests.** `tests/simulation/test_upkeep_of_older_refs.py` and `tests/storage/test_short_of_room.py`.
The tests of sparing had turned the keeping off, which hid this. They now run it, with its own limit and with a limit of none.
