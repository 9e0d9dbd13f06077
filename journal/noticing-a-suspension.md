# Noticing a suspension

**Problem.** A machine that is suspended with its clocks wakes with caches that look fresh. A revoked token landed 7 writes, dated in the past.

| option | why not, or why |
| --- | --- |
| Ask the time for each write | A round trip for each. |
| Guard each write by its token's revision | It misses expiry, stamps and reads. |
| **Each call says what the receiver's clock should read** | Nine bytes a call. One that is 1.5 s out is put off while the caller asks the members. |

A process that has slept starts again, which forgets every cache at once. At first it did so immediately, and clients then could not tell whether their write had landed. It now takes a second to refuse ended tokens, if none of their calls has run.

A call that is merely 1.5 s late is sent twice.

## Reads

A read by a commit's id calls no member, so a revoked token could read for 2 s after the waking. A front that has heard nothing since cannot know, so any fix costs a message.

| option | why not, or why |
| --- | --- |
| The client sends its time | The holder of a revoked token can lie. |
| Read the tokens for each request | It loads the leader, and reads would wait for elections. |
| Ask one member's clock | It may have slept too. |
| **Ask the fewest that make a majority** | One call on three nodes, two on five, and none on one. Reads that come together share them. |

It costs a round trip for each request that is no write, unless it has `admin.token`. A node that is cut off now refuses those at once, where it served them for up to 2 s.

## Members that were never read

A process may wake to find that most members are new to it: one was down when it started, and another has since failed or been replaced. They used to count as calm.

| option | why not, or why |
| --- | --- |
| Start again whenever the known members are too few | Exact, but one machine that grows to two would restart its fronts every time. |
| Compare with this machine's own wall clock | It may be set right as it wakes, while its caches go by the monotonic one. |
| **Compare the stranger's wall clock with the last readings of the others** | No new message. One that is over a second from them all, either way, counts as a leap. |

A stranger with a wrong clock restarts a node's fronts and queues once, if there is no majority without it. They then take no writes until most clocks agree, as any that start. So a stranger is read within half a second of its link coming up, which leaves that to a second fault before then. A slow first reading is now kept, or the restart could repeat.
A suspension still passes if the needed strangers' clocks are all slow by its very length, to within a second.
