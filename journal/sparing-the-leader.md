# Writers keep off the leader's machine

**Problem.** A cycle waits for the leader about eight times. On 13 machines its loop was queued for a core 27% of the time, beside two shares of the index and the busiest front.
[Leaving that machine out of the clients' URL](where-the-time-goes.md#shorter-rounds) gained 17 and 20%. But the leader changes, and the real client learns all nodes whatever its URL says.

| option | verdict |
| --- | --- |
| Keep two of its cores for the journal and `home` | Measured, and gained nothing. |
| Its fronts close writers' connections | A client that knows only that node would shake hands for each request, and one of 0.8.0 would dial the same node again. |
| Hand the socket over, [as within a node](handing-writers-over.md) | A socket cannot leave its machine. |
| Leave it out of the nodes that the map names | Each election would be a change of the map, and clients would drop their connections and read no clips from it. |
| **An answer says `hedgerow-busy`, and the client chooses** | Built. A client of 0.8.0 ignores the line. |

**The front** says it in answers to operations, if its node leads, seven or more nodes serve, and the leader keeps a [beat](rounds.md), which it does only under load.
Seven is by arithmetic. A cycle costs the leader about 0.9 ms and fronts 10, so the others take on less than the leader's extra once N(N − 1) is over 11. The margin above that is for writes whose cost is all in the front.

**The client** avoids such a node for 20 s, if the other nodes outnumber the busy ones, and have not refused every call for 1.5 s. The lean workers ask the same code.

**A change of leader** moves one connection in N, once: with 4,000 workers on 13 nodes that is 300 handshakes, or 70 ms for each machine. Each front of the new leader first waits 3 to 6 s, so they come after the failover.
The client keeps the connection that it leaves, and so returns without a handshake.

## Measured

On seven local nodes, the lean workers made 916 to 974 merges at each follower and none at the leader, and the real client one.

**On another set of 13 machines it gained nothing.** With 100 million rows and 1,600 workers, in turn: 1,551 and 1,633 cycles a second with the hint, and 1,587 and 1,622 with clients that ignore it. The cycle's p99 was 1.8 and 1.6 s in both.
So the first gain was probably that of sparing one weak machine. The hint may still help [when the leader is slowed](no-stall.md#a-slowed-leader-again), which was not timed apart.

**Wrong guess.** At first a caller whom a node had failed could turn to the busy one. But a failover refuses most calls, and the former leader, which had none, then seemed the cheapest. With it slowed, 3% of the requests went there and took up to 2.9 s.
