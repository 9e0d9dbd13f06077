# A resubmission joins the running attempt

**Problem.** A slow operation is the one that gets resubmitted, and each resubmission did all the work again, which made it slower.

| option | verdict |
| --- | --- |
| The client picks its node by the op id | A node has a front for each core on one port, so this does not find the process. It would also part a merge from the caches that its write warmed. |
| Every operation records that it has begun | One more write in each. |
| Wait for the first attempt's lease to lapse | A failover would lose 10 s. |
| Take turns within a process; across processes, a slow attempt keeps a lease that is named for its op id | Kept. |

Only the last was built. Quick operations write nothing more. They look for the claim with one more key in the read that fetches the op record.

A silent node may be dead or only busy, and nobody can tell at once. So a client that is failing over says so, and the next node starts
without waiting and drops its work if it sees the claim renewed. Any other resubmission waits first. A waiter reads the op record when
its turn comes, and is never handed the first attempt's result, so another token's refusal or a different request needs no special case.

The first sketch let any attempt give way to a renewed claim. Two that each stall their process for over 3 s would then take it from each
other for ever. So one that has held the claim never gives way, and the worst case is the old one: both run.

**Measured** on three local nodes of one front each, on a machine that was busy with other work. A merge settles 3 million conflicting
values with `prefer`. It is resubmitted six times, 0.5 s apart, to the three nodes in turn. Two runs each; the second has more history.

| | alone | with six resubmissions |
| --- | --- | --- |
| before (`8aa3921`) | 14 and 14 s; 20 and 27 s of CPU | 38 and 88 s; 148 and 318 s of CPU |
| after (`e45a2f3`) | 11 and 17 s; 22 and 30 s of CPU | 14 and 21 s; 36 and 42 s of CPU |

What is left is the first few seconds on the other two nodes, before the claim exists. `tests/simulation/test_joining.py` shows that a failover
from a dead process loses no time. One who had already joined it loses up to 3 s.

## As built

A resubmission waits for the attempt that is running, and then gets its answer. If that attempt fails, the resubmission takes over.

| where the first attempt is | what a resubmission does |
| --- | --- |
| In the same process of a node, or of a program that has a folder open | It waits. |
| In another process, for over 2 s | It waits while that process shows life, which it does every 2 s. After 3 s of silence it takes over. |
| In another process, for under 2 s | Both run. If they take longer than 2 s, one gives way within about 2 s more. |
| On a node that has left the client without an answer | It starts at once, so a failover loses no time, and gives way if the first shows life. |

## What a caller sees, as of 0.9.0

| what happens | did it take effect? | what to do |
| --- | --- | --- |
| One try gets no answer, and the next a refusal that is not saved. | Once, or never. | Nothing. The client stops the first try, and asks again. If it cannot, it raises `Unavailable`. |
| `InvalidInput`, or `Unauthorized` or `WrongStore` alone | No, nor will an earlier call with that request which has ended. A copy of the job that is still running may yet land it. The refusal is not saved. | Remove the cause. The op id is still free. |
| `Unauthorized` or `WrongStore`, which is `Unavailable` too | Not this try. But a token that is revoked, expired or not for the ref cannot stop an earlier one, nor can the wrong store. | Remove the cause, and resubmit `error.op_id`. A loop that retries `Unavailable` must catch these two first. |

A refusal stops the tries under way of the same op id, ref and arguments, whatever their data. Their callers send them again until their `timeout`.

On a slow link, `timeout` counts from when the request last moved, and an answer that is arriving is never cut off. A transfer that is cut gets its `timeout` again, up to eight times.
