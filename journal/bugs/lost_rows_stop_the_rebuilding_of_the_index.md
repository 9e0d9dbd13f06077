# A lost segment of rows stopped the rebuilding of the index

**Found by** a model that tested upgrades from 0.5.0. Every release has it.

**How it showed.** Every copy of a segment was lost, and the index had to be built again, as after an upgrade. Every look-up and write was then `Unavailable`, on all branches.

**Cause.** The segment's claims are in its own object. An index that passed it would have called its ids absent, and an import would have added them twice.

**Fix.** The index passes a segment that is proven lost, gives it a negative checkpoint, and names it in every answer to claims of its kind (ids or values).
A look-up refuses if its version holds that segment, and a question about a cell's past also if it has seen it. To any other version the segment is as one that was collected, which every reader already had to allow for.
`history` also looks behind subsets. A write takes the segment for a rival, so merges stay right if the object comes back. While it lacks one, an index that is in use looks for it every 5 s, and is built again when it is there.

An earlier design gave the segment a reserved claim in each slot. We dropped it, since every probe would have had to ask for that claim.

**Cost.** A branch that has only superseded the segment refuses `history`, some merges, and writes to ids that it has removed or replaced. A lost segment of one producer's values stops the look-ups of all values on the branches that hold it.
Until the segment is back or freed, every new segment of its kind counts as contested, so its merge reads it. A lost segment of the archive still stops every write, since no op id can be shown to be new.

**Tests.** `tests/behaviour/test_segments_lost_before_indexing.py` compares every answer with that of a whole copy of the store.
