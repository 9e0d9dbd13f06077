# Scattered damage lost an object

**Found by** the models that listed the known bugs (N18).

**It showed** when more than a minority of an object's copies or fragments had each lost a bit, at different places. Every read said that every copy was damaged, though the disks held all its bytes. [The script](scripts/scattered_damage_loses_an_object.py) shows it on five real nodes.

**Cause.** A fragment has one checksum, which does not say where the damage is. So a damaged one was never used.

**Fix.** Before a read gives up, `coding/piecing.py` lets the bodies outvote one another, range by range, and the object's name judges the result. Repair reads in the same way, so it mends them. Checksums for blocks would have needed a new format. It takes k + 2 bodies, no two of them damaged at one offset. Wide codes could correct more, but the search for which to leave out grows to thousands of tries for each range. A healthy read costs nothing more. A read of an object that stays damaged now fetches its fragments before it fails, and `check` calls such an object lost until repair has been there.

**Test.** `test_the_object_is_pieced_together_and_then_mended`, `test_piecing.py`. The object of `test_a_cluster_does_not_shrink_by_itself_below_the_copies_that_have_a_damaged_objects_pages` could now be mended, so that test damages it further.
