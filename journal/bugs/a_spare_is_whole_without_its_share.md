# A spare was whole without what it had acknowledged

**Found by** a model that read the mover of the unreleased work.

**How it showed.** With an owner away, a spare lost its disk and called itself whole. The object survived one failure too few.

**Cause.** A move counted a fragment whose holder would rebuild another number. A stand-in saved its place in the feeds too early. A half-recoded object passed for settled.

**Fix.** Only a zone's own number counts. Only a node that owns everything saves its place so. An epoch with too low a k is never settled.

**Test.** `tests/simulation/test_seams_of_moves.py`.
