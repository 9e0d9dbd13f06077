# The test of a salvage failed now and then, in its set-up

**Found by** the suite, on an overloaded machine.

**How it showed.** `test_a_salvage_needs_no_other_step` waited two minutes for exactly two new objects. The nodes had six.

**Cause.** The test's. The write had left four segments, probably from tries that failed as the nodes started, and the earlier write's pack, which rode in the refs, was stored only after the restart.

**Fix.** It waits for each write's pack, and allows further segments. All new objects must still be kept, and then collected.

**Test.** That test.
