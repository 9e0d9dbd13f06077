# `retire` waited for a dead heir

**Found by** a model that tested the journal and the map.

**It showed** as a command that had not ended after 120 s.

**Cause.** The zone's first machine that was not marked dead had to take the vote.

**Fix.** The leader passes over one that is silent for 10 s, in the map's `passed_over`.

**Test.** `test_a_zones_vote_passes_over_a_dead_machine_to_a_living_one`.
