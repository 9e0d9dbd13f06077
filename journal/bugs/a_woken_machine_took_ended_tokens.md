# A woken machine took revoked and expired tokens

**Found by** a model that tested clocks and zones.

**It showed** as writes of such tokens, dated in the past.

**Cause.** Freshness was judged by a clock that had stood still.

**Fix.** [Each call is checked against the receiver's clock](../noticing-a-suspension.md).

**Test.** `tests/cluster/journal/test_vigil.py`.
