# A write's bytes, and the front that takes them

**Problem.** Fronts were a cycle's largest cost, at 10 to 15 ms. This entry is about their part from the socket to the finished segment: HTTP, TLS, checking, hashing and encoding.
It also has what concerns the whole process: how full a front is made, and Python's collector.

All times are from a machine of 32 virtual cores that was two to three times overloaded, so equal runs differ by a fifth. Counts are sound.
Where it says *in one process*, the variants took turns each second in the same fronts, and agree to about 5%.

## The roofline

A mean write of the benchmark is 413 kB as sent, and 670 kB as Arrow. Stored data fixes its hashes: BLAKE3 of the values for the op id, BLAKE3 of the object for its name, and SipHash of the ids.

| µs a cycle | least | now |
| --- | --- | --- |
| The socket and AES-256 at 2.5 GB/s | 260 | 550 |
| BLAKE3 of 920 kB at 4 GB/s, and SipHash of 10,000 ids | 370 | 410 |
| Expanding, packing and sorting claims, checksums, and the one copy that makes the object | 250 | 450 |
| The Python around those | 0 | 400 |
| Four requests' parsing, admission and answers | 100, their system calls | 650 |
| **All** | **1,000** | **2,500** |

"Now" is a front's sampled CPU with TLS, on three nodes, where it took 8.7 ms in all.

## Kept

| change | gain by itself |
| --- | --- |
| [Pages as sent](unreleased/pages-as-sent.md), ported. A table that comes as Arrow, as in a folder, now stays arrays, and the uncut pages of 0.8.0's clients are expanded as before. | 1.1 ms, as measured then. Here it was within the noise of whole runs. |
| [One bundler for a producer](unreleased/bytes-copies-and-wake-ups.md#the-bundler-did-much-of-its-work-twice), ported | 0.7 ms, as measured then. Bundling is now about a seventh of the keepers' samples. |
| A small request needs fewer steps | 1,970 to 1,520 bytecodes and 74 to 53 calls; 56 to 38 µs with warm caches, and 157 to 124 with cold |
| Python's collector rests | 85 ms a second of a full front with 100 rows, and stalls of up to 280 ms. See below. |
| ChaCha20 among nodes, if it is quicker | A record takes 4.6 to 5.1 µs for 5.9 to 7.5. That is 0.2 to 0.5 ms a cycle by arithmetic; whole runs cannot show it. |
| Fuller fronts | See below. |

### The collector

A front with 130 requests in progress has 25,000 young objects. Each search took 30 to 50 ms, over 1 µs an object, twice a second, and in 20 s of load it freed 28 objects.
Raising the threshold would only make the stalls longer, since every survivor is still visited. `gc.freeze` moves the young aside without a visit. So a search that finds next to nothing is followed by a rest of 200 times its length, up to 10 s.
The price: garbage that is made during a rest stays until memory has grown by 256 MiB or a half. A growth of 32 MiB in a second ends the rest.

### Fuller fronts

On 13 machines 39 fronts were busy, and each saw 18 cycles a second, too few to share a message. Filling them further [had gained nothing there](unreleased/gathering-across-machines.md), since a front that waits for a core is full at 0.7 of one.
So fullness now adds the time in the run queue, and the host's share, as far as the machine has idle cores. On one without, a second front would only add cost. Fronts are filled to 0.85 and shed at 0.95, where it was 0.6 and 0.8.
The gate of writes has 160 seats for 64, since a write now waits for several beats.

That still left nodes on two fronts at 0.4 each, since the rule took costs to add up. They do not: two at 0.44 and 0.29 became one at 0.53. So writes that join a front are now weighed at 0.6 of its mean, and in full for a minute after any front has had to shed.
At 0.5, a stall made the test's model gather and shed again. This change alone, on 13 nodes of two cores and an idle machine, with 640 workers for 16 s, three runs in turn:

| | costs add up | weighed at 0.6 |
| --- | --- | --- |
| Fronts above a fifth of a core, 11 s after the start | 18, 16, 14 | 13, 13, 13 |
| Sends among servers a cycle | 16.8, 15.0, 13.0 | 12.6, 11.9, 12.0 |
| Fronts, ms a cycle | 9.8, 8.4, 7.7 | 8.1, 7.8, 7.8 |
| Cycles a second | 801, 1,041, 1,095 | 987, 1,064, 1,066 |

The host was busy in the first pair. The sends fall clearly; the times are within the noise. Each machine's front then had 0.57 to 0.67 of a core, so the links stay evenly used. Neither change was timed on separate machines by itself.

### Overload

`benchmarks/overload.py --seconds 30 --outage 0` ran once, on the busy machine, with all the other work on rounds. Until the backlog had gone it landed 90 cycles a second, where the capacity was 114 before and 53 afterwards.
The backlog ended with the load. But 81 of about 7,500 cycles timed out, where [an earlier run](crowds-of-workers.md#result) of ten times the length had 2, and the capacity afterwards fell further than it did then.
**We did not find why,** nor run the code from before beside it. The larger gate of writes is one suspect, and the machine's other load another.

### The client

A lone cycle on TLS takes the client 8,300 bytecodes, about 65 system calls and 3.4 ms. It now checks an idle connection with one `poll`, leaves a timeout that stands, and encodes its pages straight into the body.
That is 12 system calls and one copy fewer, and 3.3 ms, which is within the noise. With many threads each call also hands over the interpreter's lock; we did not time that.

## What failed

A front runs a bytecode in about 80 ns, where a tight loop takes 8. We supposed that its caches were cold, and tried four ways to warm them.

| tried | result, in ms of a front a cycle |
| --- | --- |
| Requests of one kind wait for each other for 20 or 80 ms, so that they take each step together | In one process: 3.82, 3.83 and 4.17 with 100 rows; 8.45, 9.27 and 8.41 with 10,000. A full front is as warm as it gets. |
| The loop sleeps 2 or 8 ms before it would block | In one process, on full cores: 5.65, 5.54 and 5.56; 10.98, 11.55 and 10.37 |
| A core for the front alone; `SCHED_BATCH` for all; a fixed core that others use too | In one process: 10.5 became 10.1, 10.7 and 12.3 |
| Huge pages for the interpreter's code | Not built. A chase of pointers through 1,024 pages took 7.2 ns a step, and 7.0 in huge ones, so this host seems to back them with small ones. |

**So the guess was wrong.** The checking of 100 rows takes 45 ns a bytecode even in a loop by itself, since most of its bytecodes call C. Only doing less helps.

OpenSSL reads each record's head and body with a call each, 52 for a mean upload. Reading ahead by 17, 67 or 133 kB gave 200 to 219, 204 to 229 and 197 to 246 µs a request, against 211 to 245. It was left out.

Clients keep AES, since a client's OpenSSL or processor may well be three times quicker at that.
