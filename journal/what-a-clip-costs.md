# What a clip costs, on its way out and in

**Problem.** [Reading from holders](reading-from-holders.md) had been timed only on busy cores, where it missed most of its floors. [The benchmarks](../docs/reference/benchmarks.md#audio) have today's figures.
Those below are CPU seconds a GB on a busy Xeon with OpenSSL 3.0, unless said. Equal runs there differed by up to a half.

## Roofline

| at one end | s a GB |
| --- | --- |
| Loopback TCP, in writes of 1 MiB | 0.14 to 0.24 |
| With TLS through aiofastnet, one packet for each record | 0.85 to 0.89 |
| The same, corked | 0.74 to 0.85 |
| The same, corked, with AES-128 | 0.61 to 0.80 |
| nginx with TLS, with its reads of files | 0.65 to 1.1 |

A front took 1.8 to 2.1: the kernel a third, Python a quarter, the cipher a fifth, and copies a tenth. No function of its Python had over 3%.

## Kept

| change | why | its own gain |
| --- | --- | --- |
| A few batches' clips are fetched together, up to 4 MiB a holder and 36 in all | On 13 nodes a batch of 64 was 13 requests of five clips. | With the next row, a front went from 2.07 to 1.93. The two were not timed apart. |
| A front corks large answers | Each record was a packet. | 0.06 at the server and 0.10 at the client, in the test above. |
| ChaCha20, if both ends find it quicker | It [is](a-writes-bytes.md) on some EPYCs. A client lists it first, and `SSL_OP_PRIORITIZE_CHACHA` lets a front grant that. | None on the Xeon, where AES stays. It has not been timed on an EPYC. |
| A holder is left after 0.1 s of silence, if others answered meanwhile | It took 0.4 s. It must also be four times the usual wait, and happens once in 10 s at most, since decoding adds to an overload. | With a node stopped for 3 s, the longest wait for a batch was 235 and 281 ms, against 95 and 184 without. |
| Sizes of a large pin's rows come from their headers' totals | Each row of a batch lies in another segment, and a dozen NumPy calls for each were a tenth of a front. | Within the noise: 247 to 265 µs a row before, and 256 after. |
| The tree's leaves are fetched side by side | A first batch of 800 million rows took 1 s, and opened its leaves in turn. | Not measured at that size. |
| `enrich` cuts its lots into whole batches | A lot of 64 MiB ended in a short batch, which `fn` finished before the last was committed. There were 2,015 batches for 1,875. | `fn` idled for 4.9% of a minute, from 6.3%: one run each. Half of the rest is the 0.9 ms between two calls. |
| An import hashes in threads | One thread made three passes of BLAKE3. | A folder went from 336 to 422 MB/s. A cluster gained nothing, nor did it from eight parts at once. |

We leave a late holder, and do not race it, so that two connections never write to one buffer.

## Not kept

**A quicker cipher than the system's.** The OpenSSL 4.1 inside `cryptography` takes 0.10 for AES-256, against 0.39. There are three ways to it, and each would save 0.3 to 0.5 at each end.

| way | s a GB, without the socket | why not |
| --- | --- | --- |
| Its libssl, on memory buffers | 0.27 to 0.38 | The bindings are private, and it needs a second transport and a second check of the host's name. |
| TLS 1.3's records by its public `AESGCM`, with keys from the key log | 0.22 to 0.26 | A record layer of our own. |
| Frames of 128 KiB beside TLS | 0.10 | It is not TLS, which the manual promises. |

A Python with a recent OpenSSL gets that cipher with no code of ours. An earlier prototype gained a quarter from OpenSSL 3.6.

**A leaner way round a dead holder.** A fifth of the bytes then cross two more links. On a quiet EPYC that costs 0.65 at the least, on top of 3.1, so with all on the same cores 0.8 of the rate is the roofline itself.
It costs 2.8. The rest is Python, spread over a search for each range and a holder's look-ups, of which none has a tenth. We estimated 0.6 to 0.7 of the rate for a second, direct decoder, and did not build it. [Summands](summands.md) do without the extra link.

**A front keeps each window's rows for all ranks.** It would pay only while fronts are few: a block of 64 rows is spread over all of them. With their clips, rows already cost under twice what they do on a small pin.
Without clips they cost 7 to 18 times as much, since a small pin's now take 9 µs.

## Left

- Imports into five nodes cost the servers 14 s a GB, as in 0.8.0. The journal, the index and the keeper take 2 to 3 of those, for work by the part.
- Reads from a bucket still pass through a front, one request for each clip.
- Cycles' p99 beside such readers, and separate machines, were not measured.

## Other cases, in single runs

These are single runs on a busy Xeon, where five nodes gave 1,238 and 1,805 MB/s, 0.8.0 727, and nginx 2,800.

| case | result |
| --- | --- |
| SeaweedFS, an object a clip, no TLS | 548 MB/s |
| Three nodes with their objects in that bucket | 393 MB/s; 0.8.0 gave 639 in a calmer minute |
| 13 nodes | 1,222 MB/s |
| A subset of one row in ten | 1,503 MB/s |
| With the page cache emptied before each pass | 981 MB/s, on a disk that gives 1,503 |
| The longest wait for a batch, while a node stops for 3 s | 235 ms |
| `enrich`, with 32 ms for a batch of 64: `fn`'s idle time in a minute | 4.9% |
| Servers' CPU a row (`large_pins.py`): 8,000 rows; 8 million with 256 ranks; with one of them alone | 155, 227, 261 µs |
| The same without the clips | 9, 67, 161 µs |

## Before summands and lent chunks

Three runs in turn with 0.8.0, in MB/s.

| | then | 0.8.0 | |
| --- | --- | --- | --- |
| Shuffled reads | 1,087, 1,589, 1,550 | 425, 680, 627 | 2.47 times, for 0.27 of the servers' CPU |
| Imports into five nodes | 173, 270, 233 | 164, 225, 231 | 1.04 times |

One dead holder left 0.54 of the rate, and 13 nodes 0.7. A folder imported at 0.4 of Lance's rate, and cold reads reached 65% of the disk's. [Importing audio](importing-audio.md) and [summands](summands.md) have the next steps.
