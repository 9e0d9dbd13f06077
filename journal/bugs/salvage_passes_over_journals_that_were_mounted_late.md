# A salvage passes over journals that were mounted late

**Found by** a model that tested the operator's tools.

**It showed** when two nodes of three started before their disks were mounted, and the third had been down for the last ten writes. The cluster waits for "an intact journal", and the runbook says to look for a disk that is not mounted, and failing that to salvage. After the mount it goes on waiting, in the same words. `recover --salvage` then starts from the third's copy, although two intact and later ones are in place: 1 row of 11 is left. A restart after the mount loses nothing. 0.7.0 does the same.

**Cause.** By reading: a member loads its files once, as its process starts. If it found none, or could not read them, `Files.damage` stays set, and `Disk._inspect` never looks again. Its first write then moves the intact journal to `set-aside/`, which the runbook lets an operator delete.

**Fix.** None yet.

**Test.** `scripts/salvage_passes_over_journals_that_were_mounted_late.py`.
