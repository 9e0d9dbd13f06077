# A resubmission was refused while the first try could still land

**Found by** a model that read the client.

**It showed** as `Unauthorized` or `InvalidInput` from a new call with the op id of one that had ended in `Unavailable`. Once the cause was removed, the first try landed.

**Cause.** Only the tries of one call shared their doubt, and those refusals are not recorded.

**Fix.** Before it reports such a refusal, the client *bars* the call's tries and sends the request again. Barring writes a key under `barred/`, and every transaction of an operation is guarded by that key's revision, its ticket.
A try with another ticket is told the right one, which only a client that still waits can use. So a try that has not even been read yet is barred too, by no clock, and the op id stays free.
It does so for any op id that it did not just draw, since another process may have tried it. If it cannot bar, and this process has a try in doubt, it raises `Unavailable`.

**Weighed.** Answering `Unavailable` until something is recorded would never end on a protected branch. Recording the refusal would take an op id that is promised to stay free.

**Cost.** One more key in each operation's read and guards. A refused call with an op id of its own is sent twice, and leaves one empty key until that call has an outcome. Its next use is sent twice too, and needs a client of 0.6.0.

**Left open then.** A token that is revoked, expired or may not write the ref can bar nothing, and a new process knows of no doubt. It gets `Unauthorized`, though an earlier process's try may have landed or may yet.
Letting it bar would let anyone write to the store. Answering `Unavailable` would do so for every mistyped token.
Nothing lies between those two. The earlier try may still be in the network, under a valid token, so the store and the new process see exactly what they see when there was none. Checking a token again as its try commits would not cover that try, nor one that has landed.

**Since.** The error claims nothing. If the store refuses to bar, it is `Unauthorized` and `Unavailable` at once, with the op id, so the process keeps no set of its doubts. Its class is still named `Unauthorized`, for programs that record the name, and a command exits with 1, so that scripts do not retry for ever.

A call whose own first try was lost still raised `Unavailable` at once for such a refusal. The refusal of a partial revert made that ordinary, and a fault run on three nodes failed on it. That call now bars and resubmits too.
A run on five nodes then failed in the same way once, probably as the resubmission lost a try. So it bars up to eight times.

**Tests.** `tests/client/test_failed_calls.py` and `tests/simulation/test_barred_tries.py`.
