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

A holder does not check the columns that it reads. So a sum over a fragment whose sector has been zeroed shows the columns that were lost there, as a decoder's answer would. That needs a damaged disk, and lasts until repair.

The simulator checks that each sum is the granted range, and that no summand comes bare. It asks for arbitrary sets of numbers too, and catches a planted bug that leaves out the pads.

The pads first came from AES-CTR, at 105 µs for a clip. GCM without its tag is the same XOR, and takes 39 in the OpenSSL of `cryptography`. The table above has CTR.

## Figures

With GCM, in three runs side by side with the code from before, in MB/s:

| | healthy | one dead | share | servers' s a GB, one dead |
| --- | --- | --- | --- | --- |
| A holder decodes | 1,241, 1,137, 1,274 | 772, 874, 779 | 0.62, 0.77, 0.61 | 4.5, 4.0, 4.6 |
| Summands | 1,167, 1,056, 1,249 | 867, 984, 946 | 0.74, 0.93, 0.76 | 3.2, 3.1, 3.1 |

So the rate with a dead node rose by 12 to 21%, and **two runs of three are still under the floor.** The client's CPU then rises from about 1.6 to 1.8 s a GB.
Healthy reads were 2 to 7% slower in these runs, which had other cores, and 3% quicker in one run on the same cores (871 against 843). We did not settle whether the longer asks cost that.

In turn with these, 0.8.0 gave 600, 609 and 565. So healthy reads were 1.95 times its rate, for 0.35 of its servers' CPU, where [earlier runs](what-a-clip-costs.md#before-summands-and-lent-chunks) gave 2.47 and 0.27. Both miss the rate's floor of 2.5.
A quarter of their CPU is the cipher and a third the kernel, and no function of ours stands out. Thirteen nodes gave 1,180, 1,219 and 1,124, level with five, though nothing was changed for them. The earlier runs' 0.7 is unexplained.

## What is left

The client and the fronts alone go from 5.0 to 6.2 s a GB, which is 0.81 of the rate: a fifth more bytes go through TLS. The rest is the living nodes' idle work, which the benchmark puts on the same five cores.
It is greatest in the first seconds of an absence, when every role dials the dead node ten times a second. [The benchmarks](../docs/reference/benchmarks.md#audio) have the final figures.
