# Handing writers over before their handshakes

**Problem.** On 13 machines, the first half of the TLS handshake alone was 9% of a front, in mid-run. The five fronts of a node that should have been idle each used 3 to 10% of a core throughout, and a client took 8 ms a cycle where it needs 3.
Runs on one machine never showed it, since they have no TLS.

There were three causes.

- A handshake costs the server 2.8 ms and the client 3.4, since these machines' OpenSSL is set to prefer P-384. That is still [left to their owner](crowds-of-workers.md).
- [A writer that is sent on](few-busy-fronts.md) dialled until it met a front that kept it: four to eight times, with eight fronts. Each front on the way served one request, with cold caches and no memory of the branch.
- The lean workers gave a call up after 1.5 s, even while the node gave signs of life. So a slow moment made them upload again and dial again, which the real client does not.

| option | |
| --- | --- |
| Resume TLS sessions | TLS 1.3 still exchanges keys, which is the cost. |
| Move a live connection | OpenSSL cannot export one. |
| Steer all new connections to the needed fronts | Readers would lose the other cores. |
| Count the writers sent on from each host, and steer as many of its dials | It would serve old clients too, but guesses, and needs shared counts that expire. |
| **The client offers `hedgerow-writer` by ALPN. A front that would send it on peeks at that, and passes the socket to one that would not.** | Built. It keeps no state, and places a new writer at its first dial. Clients of 0.8.0 dial on as before. |

The rule of gathering is unchanged. A paused front gets writers for the 1.5 s until its row is stale, and a closed or full inbox leaves the connection where it is.

**Result,** with the lean workers heeding signs of life too. Three nodes of eight fronts with TLS, and 500 workers, on eight cores for 12 s, one run each:

| | before | after |
| --- | --- | --- |
| Handshakes a cycle | 1.32 | 0.25 |
| Fronts, ms a cycle | 13.4 | 8.7 |
| All roles | 23.9 | 18.9 |
| The client | 8.0 | 4.0 |
| Sends among servers | 17.0 | 8.5 |
| Cycles a second | 225 | 300 |

**The handover by itself.** Four nodes of six fronts shared eight cores and 500 workers, and two of the nodes ignored the hint. These are the first seconds of load, in which writers gather. The nodes swapped parts for the second run.

| | ignoring it | handing over |
| --- | --- | --- |
| Handshakes a cycle | 0.94, 0.87 | 0.11, 0.05 |
| Fronts, ms a cycle | 11.2, 9.6 | 5.3, 4.6 |

Writers that dial before any front is known to be spare still move once.
