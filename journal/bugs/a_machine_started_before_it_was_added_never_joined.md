# A machine that was started before it was added never joined

**Found by** the unreleased work.

**It showed** as a `cluster add` that waited for ever.

**Cause.** A connection in its handshake outlived the supervisor that had no serial.

**Fix.** A supervisor that has ended refuses, and hangs up.

**Test.** `tests/cluster/node/test_early_newcomer.py`.
