# A zone failed as its vote passed

**Found by** a model that tested clocks and zones.

**It showed** as a store that only `--salvage` could start.

**Cause.** Two voters of four are no majority.

**Fix.** [The other zones are a quorum](../two-votes-in-a-zone.md).

**Test.** `test_two_zones_of_three_go_on_though_the_third_fails_with_two_votes`.
