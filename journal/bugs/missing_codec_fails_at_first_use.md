# A pyeclib without ISA-L failed only at first use

**Found by** reading, before 0.7.0.

**It showed** only by reading: such a node would start, and raise `ImportError` at its first coded object.

**Cause.** The library was looked for when it was first needed.

**Fix.** A node of a coded cluster refuses to start, and the guard refuses a change that would begin coding. Smaller clusters and buckets need no codec. The ARM wheel has still never been run.

**Test.** `tests/cluster/node/test_missing_codec.py` and `tests/cluster/map/test_safety.py`.
