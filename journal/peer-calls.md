# Calls between nodes

## Telling slow from dead

A failover must take under 3 s, yet a call may rightly take much longer, so a deadline cannot tell the two apart.
One watchdog for each peer process pings it when calls wait and nothing is heard. Ticks that our own loop delivered
late count for a quarter.

## HTTP/1.1, which failed

The first version used aiohttp (it is in the baseline commit, `2b7351b`).

| CPU ms a call, caller + server (loopback, load average 26, single 1 s runs) | plain | TLS |
| --- | --- | --- |
| 100 B, one at a time | 0.19 + 0.14 | 0.43 + 0.33 |
| 100 B, 32 at once | 0.08 + 0.06 | 0.10 + 0.08 |
| 1 MiB, 8 at once | 0.71 + 0.76 | 2.35 + 2.11 |
| the same, with glibc's mmap and trim thresholds at 32 and 128 MiB | 0.58 + 0.53 | 1.66 + 1.87 |

From these we judged that a multiplexed protocol was not worth building. It did well on 9 machines. On 53, offered
333 cycles a second, the cluster managed **6.9**. Profiles of a front and an index process showed 51% and 55% of
samples in `do_handshake`, and one two-core node held about 3,000 connections. HTTP/1.1 needs a connection for
each call in flight. Once calls slowed, each opened another; the handshakes stalled the loops; the watchdogs
gave up and dropped every idle connection; and it began again. It was still stuck when the next run began.

The table had measured steady connections, and the cost that mattered was making them.

## One connection for each pair of processes

`cluster/calls/frames.py` is a ten-byte header and a call number. The same 53 machines then did **263** a second.

- Requests over 2 MiB use a second connection, which answers the worry that had put us off.
- A suspect peer keeps its connection for 4 s, so an overloaded one is not sent handshakes.
- A receiver shows life while a long upload arrives, since a ping would wait behind it.
- Small frames of one turn of the loop leave in one write.

## Clients

The client had the same flaw: while it waited, it opened a new TLS connection each second to ask whether the node
was alive. Now the front sends `100 Continue` on the waiting connection every 250 ms, and silence is the signal.
`http.client` swallows those lines, so the client reads its own responses (`client/http/connection.py`).

## As built

Nodes exchange binary frames, with TLS off loopback and a secret that no client has. A process sends all its calls to
one role of a peer over one connection, and requests over 2 MiB over a second.

When calls have waited 0.4 s with nothing heard from a peer, it is pinged. If 0.8 s pass with no answer, those calls
fail over, and the peer is asked last until it answers again. A home is pinged likewise for 5 s after each call, so its
failure is known before the next merge. A read of an object also goes last to a machine that has left a call unanswered for 0.1 s.

## Absence and failover, as of 0.9.0

An object is reported absent only when every machine in a majority of zones is whole and lacks it.
It is reported damaged or lost only when every storage node is whole, has verified what it has, and too little is intact. Either takes two rounds with the same answers. Any other failure to find it is `Unavailable`.

A process dials an absent peer ever less often, down to once in 2 s unless it has calls for it, and looks each name up in a thread of its own.
A question whose caller has left is dropped (`calls/serving.py`). Only a few late reads of a process ask every node at once, and a holder answers all waiting questions with one look.
The client leaves a node that is silent for 0.4 s (up to 6 s under overload) until its `/health` passes, and avoids one that is far slower or busier than the rest.

A node may answer its callers though its own links are cut. So a call to a `home` goes on to the next until one does it, and those that failed come last for 10 s. If none does it, the order stays.
A queue that cannot reach the leader, the bucket or the objects of most zones **declines** new proposals, which leaves them in no doubt. The leader stays, since it needs only its voters.
