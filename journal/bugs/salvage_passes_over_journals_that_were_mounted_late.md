# A salvage passes over journals that were mounted late

**Found by** a model that tested the operator's tools.

**It showed** when two nodes of three started before their disks were mounted, and the third had been down for the last ten writes. The cluster waits for "an intact journal", and the runbook says to look for a disk that is not mounted, and failing that to salvage. After the mount it goes on waiting, in the same words. `recover --salvage` then starts from the third's copy, although two intact and later ones are in place: 1 row of 11 is left. A restart after the mount loses nothing. 0.7.0 does the same.

**Cause.** By reading: a member loads its files once, as its process starts. If it found none, or could not read them, `Files.damage` stays set, and `Disk._inspect` never looks again. Its first write then moves the intact journal to `set-aside/`, which the runbook lets an operator delete.

**Fix.** A member that loaded no sound journal looks for new or grown files each second, and before its first write. If there are any, its process starts again and loads them. A salvage needs its vote, which is such a write. A disk that is mounted after the member has voted or caught up is still set aside.

**Test.** `tests/cluster/journal/test_late_disks.py`, and `scripts/salvage_passes_over_journals_that_were_mounted_late.py`.
