# Objects of a dead machine were called absent

**Found by** a model that read the proofs of absence.

**How it showed.** Two of five disks were lost beside a dead machine. Reads said "there is no object", though that machine had it.

**Cause.** Nodes that catch up count a dead machine as empty. The proof of absence took their word, as if they had heard from all.

**Fix.** The map first notes that the machine `may_have_last_copies`. No proof does without it until a move takes it back or retires it. Work that meets a collected object goes by the collector's records meanwhile.

**What the fix broke.** A model that tested it found that `gc` and `check` never saw an outage end, since their probe asks for an absent object. No such machine's word is now needed for that one, or for one that the collector deleted.

**Test.** `tests/simulation/test_last_copies.py` and `tests/collect/test_unproved_absence.py`.
