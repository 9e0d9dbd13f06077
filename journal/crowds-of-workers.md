# Crowds of separate workers

**Problem.** [Overload](overload.md) was measured without TLS, from threads that shared their connections. With TLS, and 4,000 workers that each have their own, 0.8.0 stopped.
Offered three times its 89 cycles a second for a minute, it landed 3.7 at best, and none in the 200 s after the load had gone. Its three fronts grew to 15 GB and 33,000 descriptors.
Every accepted socket got a handshake at once, even if its caller had left. The loop then gave no signs of life, so clients hung up and dialled again.

**Method.** `benchmarks/overload.py`: three nodes share two cores, and the workers four more. The machine was shared, and the same capacity measured 90 to 140 from one minute to the next. Each figure is one run.
Its OpenSSL is set to prefer P-384, so a handshake costs a front about 2.5 ms, where X25519 takes 0.2. We left that to the machine's owner, and it makes the test harder.

## TLS

One server with the front's `Exchange`, and 500 connections. CPU is the server's, in µs, and varied by a third between runs.

| transport | small call | 400 KB in | 4 MiB out | idle after 400 KB in; after 4 MiB out, KB |
| --- | --- | --- | --- | --- |
| uvloop's, as in 0.8.0 | 34 to 43 | 500 to 950 | 4,800 to 5,700 | 700; 1,750 |
| aiofastnet, with its usual buffers (**chosen between nodes**) | 24 to 37 | 350 to 470 | 2,700 | 300; 550 |
| The same with its smallest, 16 KiB | 34 to 37 | 350 to 410 | 2,300 to 2,800 | 54; 63 |
| The same with OpenSSL on the socket (**chosen for clients**) | 28 to 42 | 380 to 460 | 2,500 to 2,900 | **30; 30** |

aiofastnet runs the loop over records in C, with the OpenSSL that Python has loaded, and ships wheels. The last row's switch is not public, so the release is held, and a test measures the memory.

- **Not built:** a transport of our own over `ssl.SSLSocket`, which would be as small but keep Python's call for each record; and closing idle connections sooner, which trades memory for handshakes.
- **No gain:** corking large answers, on loopback; and leaving the authority's certificate out of the handshake.
- **A stall that we met.** With OpenSSL on the socket, aiofastnet stops after 256 KiB even if the rest of a record waits inside OpenSSL, where the socket cannot show it. A front therefore pauses and resumes after each full buffer.
- **Pythons with OpenSSL built in,** as uv's, get aiofastnet's other engine. In 1.2.0 that raises on `resume_reading`, and held 430 KB. They keep uvloop's TLS.
- The client still reads one record a call.

## Handshakes

A port accepts every connection at once, but opens the newest first, since its caller still waits, and closes those whose callers have left. `TCP_DEFER_ACCEPT` keeps back any that have not spoken, so no handshake escapes its turn.
It opens six in a turn of the loop, or 100 a second if turns are long. A front with over 256 requests opens 40 a second: more callers would add nothing to its work.
Pacing by measured time was dropped, since uvloop does a handshake's work in later turns.

With only these two changes, the overload ended with the load, but it landed 89% of the capacity in one run and 65% in another, and 110 to 330 calls timed out.

## Clients

We counted their dials in the second of those runs.

- **Three in five handshakes were for health checks,** each on a connection that was then closed. A passed check's connection is now kept. A process with no call in progress makes none while a node is crowded, or after three silences in a row.
- **Up to 2,000 calls in 10 s were left in haste,** since the first sign of life came after 0.2 s plus the loop's delay. A crowded front now gives it at once, which also helps clients of 0.8.0, and says `hedgerow-crowded` in it. New clients then bear 1.5 s of that node's silence.
  Other nodes are still left in haste: a failover crowds every front, and the one that failed must be left quickly.
- **A call gave up as much as 1 s before its timeout,** when its next pause did not fit. It now waits that out.

Longer waits for a handshake were our first guess, and were not built. A dial that is given up costs the front next to nothing, and patience would slow every failover.

## Result

| three times the capacity for 300 s | capacity before; after | landed a second, until the backlog had gone | first 10 s; second; worst later | timed out; failed sooner |
| --- | --- | --- | --- | --- |
| New clients | 107; 78 | 126 | 24; 76; 90 | 2; 0 |

Ten seconds after the backlog had gone, no cycle took over 2 s.

The rate passes the capacity because a crowd makes larger batches.

**The first 10 s are a miss.** Thousands of cycles branch and connect before any can merge. That work is not lost, and the later windows get it back.
