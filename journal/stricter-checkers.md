# Stricter checkers

**Stalls.** The suite's fault test cannot judge the 3 s, which rest on the machine's speed. But each fault was lifted after 4.5 s, so a store that never failed over passed.
A lone fault is now held until a merge has landed, and 60 s without one fail the run. Faults in a row keep their timing, since they are meant to strike during a recovery.
Few lone faults of a short run hit the leader, so `tests/faults/test_stalls.py` aims two there.

**The audit's open questions.** It let either answer pass in eleven. A model read what the engine does, wrote that into the manual, and made the audit demand it. No answer broke a law.
The price is independence: on these points the audit now shares the engine's choices. Its rule for refusals was rewritten on the reverts that stand, which removed the second account of them.

| question | answer |
| --- | --- |
| A write and a removal that overlapped | Either order, but the orders that answers force must have no circle. |
| The row that a replace starts from | The target's own removed row, or else the source's. |
| `prefer`, payloads and types | A lost payload stays a conflict. Rivals of two types are settled. |
| Types | Hidden values hold none, and no attach changes one. |
| Reverts from other branches, and those that changed no value | As `docs/guide/undoing.md` says. |
| Hidden and left-out values | A merge counts them as suppressed if they are news, and any other commit as added. |
| A plain writer's replacement of what a protected branch never had | As `docs/operations/security.md` said already. |
| A subset's branches | They count as any other, and keep an empty column until it has had a value. |
| Detaching a key with no value | `NotFound` only if the branch never met it. |

Three narrow cases [stay open](../audit/README.md#where-either-answer-passes). An attempt to decide the second, by whether the source holds every revision of the work, was wrong in 5 of 1,482 histories, since the store goes by segments.

The old model also raised a false alarm in one history of 385: it let a subset's branch take over the revert of a merge that was made before the subset.

**Reverting a replaced key whose row the branch never had.** The store passes over it, as over a key that the commit added, since no later commit changed it. The laws' witness and the plain model expected a `Conflict`, and now demand the store's answer.
