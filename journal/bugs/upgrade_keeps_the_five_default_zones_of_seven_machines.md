# An upgrade kept the five default zones of seven machines

**Found by** a model that tested upgrades.

**How it showed.** A cluster of 0.5.0 survived two failures, and not the three of the changelog.

**Cause.** Its zones were compared only with today's defaults.

**Fix.** Five zones, dealt in turn, are no choice either. Whoever chose just those with an earlier `--zones 5` must set `keep_zones`. A cluster that 0.7.0 has already upgraded keeps its five.

**Test.** `tests/cluster/node/test_folders_of_operators.py`.
