# Audio by hash

**Problem.** A payload lay in its row's segment. On 0.4.0 a rerun that was cut otherwise stored the audio twice, and a corrected transcript a third time, for ever.
A write was one request, so a front held all of it for as long as its client took, and small writes waited behind it for up to 11 s.

## Where the bytes lie

Only the chosen design was built. The others were ruled out on paper.

| option | result |
| --- | --- |
| An object for each clip, named by its hash | 800 million objects to sync, list, repair and back up. And a name without an epoch could be deleted by an old collector just after a new writer stored it again. |
| A table from hashes to places in the metadata store | Every member holds that in memory. |
| **Parts: segments of 4 MiB that claim their clips' hashes** | The index, the log, repair, backups and buckets needed no new code. It costs a second claim for each clip, and 8 more entries in the log for each segment of rows. |

A row could have kept only the hash, and asked the index on each read, or an address, and read the part's header. Either adds round trips to every clip of a shuffle.
So it keeps the object, offset and checksum too: 88 bytes, about 1% of the smallest payload that lies apart. Nothing can move a chunk, therefore, and a part is freed only whole.
A place may be in any segment. So correcting a row of format 2 points into the old row's page, and moves none of that audio either.
The key comes first and the places after it, which leaves room for other kinds of place: a range of a recording, or a foreign bucket. Destroying one sample's bytes would still mean rewriting its part.

## The collector

| option | result |
| --- | --- |
| An upload holds its epoch open, as a slow operation does | One slow client stops all sweeping and archiving, and a crashed upload is gone in a minute, before its rerun. |
| Count the rows that name a part | A count changes, so no deletion could rest on it. |
| Keep any part for a day after it was last found | It rests on a clock. |
| **A part is published by the log, and condemned like a pack** | The same argument as for pinning a commit by its id, and the same code. It adds two passes over the log to a full collection. |

The upload's lease and the daily note only decide when to try. Without the lease, collections that came one after another would take the first parts of a slow upload for ever.

In the simulator a collector stops at every third call, and a writer at every second, for a minute or for good. Faults that were planted:

| fault | tests that fail, of 25 |
| --- | --- |
| A write names a condemned part | 2 |
| A write names a part that is gone | 8 |
| An unmarked part is deleted though it is not gone | 1 |
| A condemned part is recorded as gone though the second mark found it | 0: the mark keeps it all the same, and its clips would only be stored again |

Two things were missed at first. Reruns side by side fall into step, since the one behind skips ahead, and then both send each clip. Choosing the first copy was not enough, because parts that are cut otherwise
are each partly named. Now a part that finds an earlier rival is written again without those clips. And a write would have named a part that had rotted, where 0.4.0 stored fresh bytes. Now `check` marks such a part. Before a check, that risk remains.

## Op ids and tokens

0.4.0 hashed a request's payloads as one stream, which nobody can work out from their hashes. Trusting a client's word for that hash would have kept one digest, but costs every client a second pass, and the store could not check it.
So a request is hashed with keys in the place of large payloads. Only after `OpIdReused` does the client work out the earlier digests, and those can only find a record that exists.

Any token reads any commit, but not another's unfinished upload. Sharing audio only within a token would store it again after each change of token. So a write also gives, for each payload, a hash that ends with its token's name.
It comes from the same pass. The front reads the bytes back to check it only if another token sent them, so a rerun under another token costs one read of the audio.

## Figures

Three local nodes of two cores on a busy machine, in single runs, unless it says otherwise.

| copies of the audio in a folder, after | 0.4.0 | 300 clips | 3,000 |
| --- | --- | --- | --- |
| the first run | 1.00 | 1.003 | 1.002 |
| a rerun beside it, cut otherwise | 2.00 | 1.005 | 1.003 |
| a corrected transcript, with the audio given again | 3.00 | 1.008 | 1.005 |

Clean cycles beside uploads of 128 KB clips. Each writer's connections share one capped link.

| writers | | 0.4.0 | parts alone | and classes of requests |
| --- | --- | --- | --- | --- |
| 2 of 4,000 clips at 1 Gbit/s | cycle p99, beside and quiet | 4,990 and 67 ms | 98 and 42 | 40 and 41 |
| | slowest upload, of an ideal 4.2 s | 8.8 s | 4.8 | 4.8 |
| | a front's memory | 628 MB | 109 | 113 |
| 64 of 200 clips at 20 Mbit/s | cycle p99 | 10,715 and 64 ms | 6,655 and 49 | 163 and 48 |
| | slowest upload, of 10.5 s | 37.8 | 17.4 | 12.2 |
| | a front's memory | 428 | 278 | 188 |

No upload failed. The guess that small parts would be enough was wrong: 256 of them under way still filled the one gate that all writes shared. With 64 writers, 3.4 times the quiet p99 misses the goal of 3.

Imports of 1,000 clips of 128 KB by 42 workers, on 15 machines of eight cores, for 12 s with no warm-up, one run each. The later two have other changes since 0.4.0 in them as well.

| | 0.4.0 | parts of 4 MiB | of 8 MiB |
| --- | --- | --- | --- |
| MB/s | 580 | 890 | 890 |
| servers' CPU, s a GB | 49 | 40 | 38 |

Both goals are missed. Three copies on those disks allow about 1,150 MB/s, so this is 77% and not 85%, and the CPU is three times the 12 s that was wanted.
Larger parts gain almost nothing, so the cost is by the byte, and the smaller were kept. The guess that hashing would matter was wrong: it is under 5%. Fronts and `blobs` take about 18 s a GB each.
The largest item is `write` into the system's cache, 39% of `blobs` and 14% of a front. Then come sockets and TLS, and two copies into fresh memory: joining a part (11% of a front) and finishing a frame (8% of `blobs`).
[Writing audio](writing-audio.md) goes on from here. Three local nodes without TLS take 16 s a GB for writes of 2,000 clips, against 19 in 0.4.0, and 15 for one of 10,000, when a front peaks at 114 MB.

Reads of clips of 160 KB on a quiet machine of 32 cores, in ms: the median of three runs, 0.4.0 and then by hash.

| | folder, 2,000 clips | 8,000 | cluster, 2,000 | 8,000 |
| --- | --- | --- | --- | --- |
| scan | 60, 45 | 210, 185 | 111, 83 | 325, 250 |
| shuffled scan | 184, 168 | 710, 662 | 196, 198 | 784, 711 |
| 10 reads of 120 random rows, as `Batches` makes | 82, 78 | 102, 86 | 181, 155 | 165, 181 |
| enrich | 174, 158 | 633, 484 | 347, 284 | 1,139, 995 |
| 500 clips by id, one at a time | 482, 593 | 497, 534 | 1,218, 1,255 | 1,057, 1,307 |

Scans gain because chunks are read straight into the answer. One clip by id is a miss: it opens a second object, which takes the engine from 245 to 272 µs. The runs of that row vary by more than that.

## The protocol, as of 0.9.0

1. The client sends the rows with hashes in the place of such payloads. A replay or a refusal ends here, as does a write of audio that the store has.
2. The front asks the index, where parts claim their hashes. It has the copies of those parts hashed, and answers with the chunks that have no sound one.
3. The client sends those in parts, four at once, to any fronts, which hash them. Then it sends the rows again.

A part with no sound copy is made again from the import's chunks, if they are all of its own or cover its damage. Otherwise an import that meets a row which needs it is refused.
The row keeps each payload's place, so a read needs no index. Nodes write parts past the page cache, so the first read comes from the disk.
A payload larger than a part is cut into **chunks**, which the front reads back to check it.
Up to 4 MiB of them travel with their rows, and the front takes these steps itself.
