# A refounded machine overwrote the others' maps

**Found by** a model that tested the journal and the map.

**It showed** as two intact machines that never served again.

**Cause.** They took any voter that said it led, and its map of another origin.

**Fix.** Refs of another origin count only if most of the known voters follow them.

**Test.** `test_no_answer_is_taken_from_a_stale_store_or_another`.
