# A cluster missed a lost pin

**Found by** a model that tested clocks and zones.

**It showed** as a pin's name that was given twice, after all journals went back by a second.

**Cause.** A cluster stamped its objects only once a second.

**Fix.** It stamps before it confirms a pin or a protection, which costs each of those a stamp.

**Test.** `test_a_pin_leaves_a_mark_before_it_is_confirmed`.
