# Intact nodes served a stale store that had grown

**Found by** following a lead of a model that tested the journal.

**It showed** on real nodes. One machine grew to three, was put back whole, restarted five times alone, and was given two other machines. The first two then came back. They kept their journals, but answered from the stale store, without a confirmed row.

**Cause.** A process took any leader whose last change of voters had a term as high as its own map's.

**Fix.** The leader's map must also have all the voters that the process knows of, unless it was salvaged since.

**Test.** `test_nor_from_a_stale_store_that_has_grown_by_itself_unless_it_was_salvaged`.
