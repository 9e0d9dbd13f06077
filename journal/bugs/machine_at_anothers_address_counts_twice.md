# A machine at another's address counted twice

**Found by** a model that tested coded objects, before 0.7.0 was released.

**It showed** when the addresses of two founders led to one machine, as after a wrong line in a hosts file. One machine of three then acknowledged a put alone.

**Cause.** A caller gave the secret and the callee's serial, and founders have none. Answers were counted by whom they were meant for.

**Fix.** A caller gives the whole id, in every role. The other machine seems to be down.

**Test.** `tests/cluster/replicas/test_peer_calls.py`.
