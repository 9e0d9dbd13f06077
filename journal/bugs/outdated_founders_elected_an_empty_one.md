# Outdated founders elected an empty one

**Found by** the first storm on the real files. No release had it.

**It showed** as an emptied founder that led two others on old disks, and called its empty journal sound. They refused its snapshot, so nothing was lost.

**Cause.** An outdated member votes for any that is not. An empty journal names no store, so no change of voters was held against it.

**Fix.** It is judged by the voter's store, and never ranks above another.

**Test.** `test_outdated_founders_elect_no_empty_one`.
