# What a message and a byte cost

**Problem.** On separate machines, sockets, TLS and the kernel were 37% of a front and 62% of `blobs`. A cycle moves over
2 MB through TLS, and we supposed that copies of those bytes were the waste.

## The roofline

`benchmarks/calls.py`, on an idle virtual machine with OpenSSL 3.0. CPU of both ends, in µs a call, one run each.

| request | plain | TLS | TLS over `aiofastnet` |
| --- | --- | --- | --- |
| 200 bytes, alone | 206 | 292 | 274 |
| 200 bytes, 32 at once | 24 | 27 | 29 |
| 26 kB, alone | 212 | 346 | 274 |
| 330 kB, alone | 379 | 907 | 789 |
| 330 kB, 8 at once | 183 | 683 | 552 |
| 8 MB, 2 at once | 10,717 | 23,823 | 19,231 |

For 330 kB, a copy alone takes 11 µs, a socket 87 to 90, and TLS in memory 252 to 372. So the floor is 340 to 460, and a segment's
copy costs 1.5 to 2 times that. All the excess of a cycle's five or six such transfers is under 2 ms of 59.
**The guess was wrong:** a copy is nearly free. What is dear is a wake-up, ten times the call that it serves, and a page fault.

## Tried

The figures for 15 machines are from the runs of [few busy fronts](few-busy-fronts.md).

| change | gain alone | |
| --- | --- | --- |
| One heap for Python, Arrow and TLS, in huge pages, which grows 4 MB at a time | 44.5 to 40.8 ms a cycle, and a third of `blobs`. On one machine a front's page faults fell from about 20 a cycle to none. The largest node held 2.5 GB for 2.1. Its four settings were not timed apart. | Kept, but for Arrow. Python later got [arenas of its own](what-a-cycle-executes.md). |
| Arrow in that heap too | Part of the figure above. But scans of clips then took 5.1 and 5.7 s of CPU against 3.9 and 3.3, probably since glibc maps each large buffer afresh. With its own pool they cost what they did. | Undone |
| `numpy.ma` is imported at the start | pyarrow imported it at each front's first attach, which was 6% of a front in a short run. | Kept |
| A link's watchdog is a timer that the last answer cancels | It was a task, which woke a quiet process once more after nearly every call. Not timed apart. | Kept |
| A body may be a list of buffers | One copy, 1% of a front. | Kept |
| `aiofastnet`, a native pump over OpenSSL | A seventh to a fifth of a large call, and nothing that 15 machines could show. With 1.2.0 an upload hung for 10 s: when reading resumes, it does not look at what it holds until the socket has more. | Left |
| `SO_RCVLOWAT`, so that a large message wakes its reader once (`experiments/low_water.patch`) | None: 36.1 ms a cycle against 35.5, and 87 packets against 84. | Left |

After all this, `perf` gives a loaded front as 40% interpreter, 19% kernel, 13% C library (mostly `malloc`), 8% NumPy and Arrow, 6% TLS and 4% uvloop.

## Not built

- **Kernel TLS.** These machines' kernels lack it.
- **Another cipher.** AES-128 does 1.65 GB/s here against 1.55, and Python 3.11 cannot choose a suite of TLS 1.3.
- **A newer OpenSSL.** The 4.1 inside `cryptography` does 3.5 GB/s on the same processor, even when called from Python. Only private bindings
  lead to it. A Python that is linked to a newer OpenSSL should save about 1 ms a cycle.
- **Encrypting a segment once for all its copies.** That would be our own cryptography in place of TLS.
- **Reading into a frame's own buffer.** It would save one copy.
- **Hedging without a task, and fewer calls of NumPy.** With writes of 100 rows, `asyncio.wait` is 0.5% of a front and
  all of intake 3%. No line of ours but the sends has over 1.1%.
