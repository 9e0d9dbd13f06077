# After a change of machines, a former bundler rewrites a bundle for ever

**Fixed, and never released.** The fault test's census found it: an idle cluster wrote 30 objects a second, and each round swept 1,000.

A producer's bundler is chosen from the map. One that lost a producer to another machine then had a slack of 0 for it, so a merge was due at 16 × 0 bundles. It merged one bundle into one, without end. No answer was wrong.

The code dated from when a node's part could not change while it ran. A bundler now forgets a producer that is no longer its own.

`test_a_bundler_leaves_a_producer_that_has_passed_to_another_machine` has it, and the census demands that an idle store stops writing.
