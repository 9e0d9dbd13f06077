# A stale founder overwrote the intact journals

**Found by** a model that tested the journal and the map.

**It showed** as rows, a pin and an op id gone for good, after a founder that was put back whole booted first. Three founders of seven did the same, though two had notes of later voters.

**Cause.** Journals were compared by term, and a snapshot replaced committed batches unchecked. A note barred only its own member's candidacy. Nodes and clients took any leader's answers.

**Fix.** [Ancestry](../ancestry-of-journals.md). It costs protocol 6, and a journal that 0.7.0 cannot open.

**Test.** `tests/consensus/test_parted_journals.py`, `tests/format/test_grown_cluster.py`.
