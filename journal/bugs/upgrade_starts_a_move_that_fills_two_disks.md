# An upgrade started a move that filled two disks

**Found by** a model that tested upgrades.

**How it showed.** Two small machines that had shared a zone became `disk full`.

**Cause.** The steward parted the zones without asking about room. The estimate would also have taken the old shares from the new zones.

**Fix.** The steward asks the one guard, which takes shares from the rows. The leader's log says why it waits.

**Test.** `tests/cluster/map/test_steward.py`.
