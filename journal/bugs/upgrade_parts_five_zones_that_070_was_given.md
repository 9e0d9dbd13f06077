# An upgrade parts five zones that 0.7.0 was given

**Found by** a model that tested upgrades before 0.8.0.

**Promise.** With declared zones, a cluster survives any minority of them.

**It shows** if 0.7.0 founded seven machines from a file that gives them `zone1` to `zone5` in turn, and has replaced one since. The upgrade makes seven zones of them, with no word in the changelog. The loss of `zone1` and `zone2` then stops the cluster. With no replacement it keeps its zones, and survives that.

**Cause.** `without_default_zones` in `cluster/map/changes.py` spares a cluster that was born coded. It tells that by `layouts[0].since == 1`, which no longer holds after any move.

**Fix.** Zones are parted only if the leader's folder shows that a release before 0.7.0 used it.

**Test.** `tests/cluster/map/test_steward.py`. [The script](scripts/upgrade_parts_five_zones_that_070_was_given.py) first showed it.
