# A machine that was started before it was added never joined

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Found by** running the tests on crowded cores, while their processes were paused at random.

**It showed** as a `hedgerow cluster add` that waited for ever. The new machines were up and whole, and no log said anything.

**Cause.** Such a node learns its serial from the map, and starts its supervisor's listener again. The steward learns of it from the same map, and so dials at the same moment.
aiohttp closes only connections that have finished their TLS handshake. One that had not went on being served by the old supervisor, with no serial, and the steward's polls kept it open.
The first hang was explained from its logs' times, and the test then forced that order.

**Fix.** A supervisor that has ended refuses, and hangs up.

**Test.** `tests/cluster/node/test_early_newcomer.py`.
