# Noticing a suspension

**Problem.** A machine that is suspended with its clocks wakes with caches that look fresh. A revoked token landed 7 writes, dated in the past.

| option | why not, or why |
| --- | --- |
| Ask the time for each write | A round trip for each. |
| Guard each write by its token's revision | It misses expiry, stamps and reads. |
| **Each call says what the receiver's clock should read** | Nine bytes a call. One that is 1.5 s out is put off while the caller asks the members. |

A process that has slept starts again, which forgets every cache at once. At first it did so immediately, and clients then could not tell whether their write had landed. It now takes a second to refuse ended tokens, if none of their calls has run.

A call that is merely 1.5 s late is sent twice. A read that needs no call to the refs can still be answered for a revoked token, for up to 2 s after waking.
