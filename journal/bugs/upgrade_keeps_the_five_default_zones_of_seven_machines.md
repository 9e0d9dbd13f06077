# An upgrade kept the five default zones of seven machines

**Found by** a model that tested upgrades.

**How it showed.** A cluster of 0.5.0 survived two failures, and not the three of the changelog.

**Cause.** Its zones were compared only with today's defaults.

**Fix.** Five zones, dealt in turn, are no choice either. Whoever chose just those with an earlier `--zones 5` must set `keep_zones`. The steward also parts them where 0.7.0 has already noted them as declared, unless the file has `zones` or `keep_zones`. A first try also parted racks that 0.7.0 had founded under those names, as a testing model saw. So the leader's folder must show that an earlier release used it.

**Test.** `tests/cluster/node/test_folders_of_operators.py` and `tests/cluster/map/test_steward.py`.
