# A member never joined the next generation of etcd

*Superseded: [elections need no etcd](../elections-without-etcd.md). The code and tests named here are in release 0.6.0.*

**Found by** a model that ran the suite's cold starts.

**It showed** before any release, once, as a restarted node whose etcd stayed down for good while the other two served.

**Cause.** News of a generation cancels the task that watches the old one. That task had begun to ask its journal whether it was displaced, through `asyncio.wait_for`, which on Python 3.11 drops a cancellation if its work has just ended. It then looped for ever. This is inferred from the nodes' folders and logs.

**Fix.** The loop ends by itself once there is news, and the question uses `asyncio.timeout`.

**Test.** `tests/cluster/node/test_etcd_generations.py` drops the cancellation.
