# A dead holder's ranges are summed by the client

**Problem.** With one of five nodes dead, shuffled reads ran at 0.54 to 0.61 of their rate, where the floor is 0.8. A living holder decoded the missing fifth, so those bytes crossed one more link and the general read path.
That path has about 600 Python calls for a range in the front, and 180 in the `blobs` that it asks.

## Options

Five nodes store a part with k = 2. Costs are CPU seconds for each GB delivered, on a busy EPYC, where a healthy read takes 5.1.

| option | extra cost | share of the rate | |
| --- | --- | --- | --- |
| A living holder decodes, as built | 3.6 | 0.58 | It stays as the fallback. |
| The same, with a lean path beside the general one | 2.3, estimated | 0.69 | Not built. It would need its own hedging, and a cache of places in `blobs`. |
| The holder keeps what it has decoded | | | It would help only a benchmark, since a corpus is far larger than memory. |
| The client reads k fragments' columns, and decodes | 0.7, estimated | | The columns are other clips' bytes, perhaps of removed or restricted audio. |
| **The client sums k padded summands** | **2.0**, of which 0.4 or more is the nodes' dialling of the dead one | **0.72** | Chosen. |

## The design

The code is linear, so a missing range is the XOR of k *terms*, each one fragment's columns times a coefficient. A bare term gives away those columns.
So the holder adds pads, and the result is a *summand*. The k holders stand in a row, and each two neighbours share a pad, so all pads cancel in the whole sum and in no smaller one.

- A pad is AES's stream under a key that is hashed from the nodes' secret, the object, the k numbers, the wanted piece, the columns and the pad's place. Summands of different sums have no pad in common.
- A holder gives a summand only for a granted range that lies in one piece, with exactly k numbers, its own among them. So the one thing that a client can learn is the range that it was granted.
- No byte crosses between nodes, and a summand is read as any other range is. The load spreads over all the living holders, where one decoder took it all.
- A holder that lacks the fragment says so, and the client turns to a decoder for that object. The chunk's checksum judges the sum, as it does every read.

The simulator checks that each sum is the granted range, and that no summand comes bare. It asks for arbitrary sets of numbers too, and catches a planted bug that leaves out the pads.

The pads first came from AES-CTR, at 105 µs for a clip. GCM without its tag is the same XOR, and takes 39 in the OpenSSL of `cryptography`. The table above has CTR.

## What is left

The client and the fronts alone go from 5.0 to 6.2 s a GB, which is 0.81 of the rate: a fifth more bytes go through TLS. The rest is the living nodes' idle work, which the benchmark puts on the same five cores.
It is greatest in the first seconds of an absence, when every role dials the dead node ten times a second. [The benchmarks](../docs/reference/benchmarks.md#audio) have the final figures.
