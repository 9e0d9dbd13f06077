# Clients read clips from their holders

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** [Coding](../coded-objects.md) made scans of clips 1.8 to 2.8 times slower than 0.6.0's. No node has a part whole, so each byte went from a holder to a front, and then to the client. That is two links, and seven copies where three would do.

## The design

A front plans the read as before. If the client calls several nodes, and most of 2 MiB or more lies elsewhere, it answers with the rows' places and a *share* for each holder. The client fetches those, and checks each chunk.

| question | chosen | not chosen |
| --- | --- | --- |
| Rights | A seal over each share's ranges, beside the token. | Ranges by name alone: a reader could then read any object that it can name. Planning again at each holder: a header and a page for every node. |
| Who checks | The client, since a clip may lie in several pieces. On a mismatch it asks one node for everything, which finds the damage, reports it and reads around it. | The holder: a clip of 1 MB would nearly always pass through a second machine. |
| Who serves | The holder's front, by the ordinary reader. So any node can serve any share, and a wrong guess or a firewall costs only the old hop. | The `blobs` role, which has no tokens, gates or port for clients. |
| A dead holder | A living one decodes the range, with all that shares its columns. | The client: it would need the codec and the map. |

Only the chosen ones were built.

## Steps

A streaming scan of 256 MB of 128 kB clips, on five local nodes and four cores in all, with no TLS. The machine's load was 30 to 60. Each figure is from nine scans, in ms.

| | wall | client's CPU | servers' CPU |
| --- | --- | --- | --- |
| 0.6.0, three times | 107 to 133 | 52 to 75 | 272 to 318 |
| Shares as Arrow, eight at once for each answer, copied into place | 215 to 285 | 242 to 315 | 300 to 322 |
| One at a time, within a stream | 195 | 179 | 317 |
| Bare bytes read into place, one native check, and holders that remember where a body lies | 119 | 110 | 190 |

The first version was as slow as the hop. We had expected the extra copy to matter, but a third of the client's time went to threads waking each other for the interpreter lock.

With TLS, on the same five nodes, we turned it off and on, once. A scan took 546 ms and then 492, since the client is the limit, but the servers' CPU fell from 1,133 ms to 341. 256 random clips took 90 ms and then 40.

## Against 0.6.0

`benchmarks/coded_objects.py`, in turn, on a virtual machine of 32 cores whose host was busy, with no TLS. The code was `637d13d5`. Each cell has three runs, in order.

| | 5 nodes, 0.6.0 | now | 13 nodes, 0.6.0 | now |
| --- | --- | --- | --- | --- |
| scan of clips, MB/s | 995, 1,559, 2,575 | 1,842, 1,692, 2,186 | 1,484, 2,882, 3,010 | 1,011, 1,244, 1,258 |
| 256 random clips, ms | 55, 40, 37 | 76, 43, 39 | 35, 41, 28 | 65, 55, 66 |
| one clip by id, ms | 4.3, 7.4, 4.4 | 5.1, 4.7, 4.2 | 4.8, 6.4, 5.0 | 7.6, 5.4, 4.4 |
| scan of rows, ms | 43, 24, 22 | 40, 16, 16 | 21, 24, 22 | 20, 15, 18 |
| minority dead: scan of clips | 1,208, 1,987, 2,497 | 909, 1,091, 1,321 | 1,709, 1,972, 2,366 | 796, 1,293, 1,394 |
| 256 random clips | 89, 46, 30 | 89, 76, 67 | 59, 57, 38 | 218, 138, 117 |
| scan of rows | 38, 30, 25 | 16, 17, 18 | 43, 35, 27 | 47, 29, 21 |

Five nodes are level within the noise. **On 13, one client's scan of clips is still 2.3 times slower, and random clips 1.9 times.** The target was a tenth.
The scan is no slower with six nodes dead, when its shares are fewer and larger. So we suspect the client's 13 requests for each answer, made one after another. That order was chosen on four cores, and was not tried otherwise on 32.

A later try had 13 nodes on four busy cores, so only its CPU times mean much. With 1, 2, 4 and 13 shares at once, the client spent 315, 397, 313 and 412 ms on a scan, and none was quicker. By way of a front it spent 91.
Of 246 ms in another run, 97 received the bytes and 29 checked them. Its 113 requests took 94 more, and its threads switched 2,000 times, for 250 by way of a front. So try fewer requests, or one thread that sends them all before it reads any, rather than more threads. [What came of that](receiving-in-threads.md) has newer figures.

## Rows

Rows still pass through a front, which must assemble them. Two things changed.

- **Calls are joined.** All that a process asks of one holder in a turn of its loop is one call. On 13 separate machines one `get` had made 867. We did not measure this alone.
- **A scan's windows start small, and double.** 200,000 rows on 13 local nodes were one request, and took 26 to 27 ms. From 4 MiB they take 22, for 30% more CPU. But through one front, ten keys then took 80 to 112 ms for 60 to 67, so the first size goes by the number of columns. It does not go by the client's URL, so that batches stay the same everywhere.

## Left

- One clip by id still takes the hop, since a second request would cost as much. On four cores that made it 1.1 to 1.6 times slower than 0.6.0.
- With six of 13 dead, 256 random clips took 151 ms for 54: each lost clip takes k times its bytes. Scans share columns, and took 230 for 149.
- A call that meets three silent nodes in a row waits [4.9 s](bugs/waits_meant_for_one_node_were_spent_on_several.md).
- Nothing here has run on separate machines, where the saved link should matter most.
