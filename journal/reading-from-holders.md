# Clients read clips from their holders

**Problem.** Every byte of audio went from a holder through a front. With TLS that is three passes of the cipher on the servers, and five nodes spent 6 to 7 CPU seconds on a GB where nginx spends 1.1 to 1.4.
[An earlier attempt](unreleased/reading-from-holders.md) lost most of its gain to the client's threads, which passed the interpreter lock around for each TLS record.

**Roofline,** in CPU seconds a GB at each end: AES-GCM 0.42 to 0.55 with OpenSSL 3.0, loopback TCP about 0.4, a copy 0.05, XXH3 0.06. A bare aiofastnet server and client, with no files, took 1.1 to 1.3 each on our busy machine, and 0.7 at best.
So with that OpenSSL, nginx's cost is the floor.

## The design

| question | chosen | not chosen |
| --- | --- | --- |
| Who serves | The holder's front, from its own disk. It has the tokens, the gates and an open port. | A new role or port, which would need all three again. |
| Rights | The token, checked for each request, and a seal for each chunk that lasts two minutes. | Seals of 2 s to keep revocation. They would need renewing, and clocks that agree. |
| Who divides a chunk | The client, from the row of holders in the plan. It takes each part to be full, and a holder that knows better says so. | The front: it would need each part's size, which is a look-up for every clip of a large pin. |
| A dead holder | Any other reads the range as a front would, and decodes it. [Summands](summands.md) now come first. | The client, which would have to read other clips' columns. |
| Any other failure | The whole read goes to a front, which finds and reports damage. | Asking again for single chunks: more code for a rare case. |
| Who is down | What the client already knows of the nodes, with its checks in the background. A holder behind a firewall never gets a call. | A second list for holders. |
| TLS on the client | One thread for each process, with an event loop and aiofastnet, which decrypts into the final array. | C of our own, which would have to find or ship an OpenSSL. |
| When | Two clips or more, of 512 KiB in all, if the client reaches most nodes. The front decides, so no request is wasted. | |

`Batches` asks for up to 32 batches' rows and plans at once, and fetches each batch's clips when its turn is near. It asks for fewer if an answer passes 4 MiB, or if they last over 7 s, so that grants outlive them.

## Figures

`benchmarks/audio_path.py`, with 3,000 or 4,000 clips, and all processes on five cores. The machine was busy, so equal runs differ by up to 1.8 times. Each cell lists every run that was made in turn with 0.8.0. The first came before blocks were used again.

| five nodes with TLS | MB/s, 0.8.0 | now | servers' CPU s a GB, 0.8.0 | now |
| --- | --- | --- | --- | --- |
| Four loader workers that shuffle | 601, 498, 278 | 1,011, 1,052, 807 | 6.1, 7.5, 11.2 | 2.5, 2.3, 3.1 |
| The same with one node dead | 394 | 384 | 9.6 | 8.9 |
| One process's scan | 258 | 587 | 8.8 | 2.5 |

So the rate is 1.7, 2.1 and 2.9 times 0.8.0's, for 0.41, 0.30 and 0.27 of the servers' CPU. **That misses the aims of 3.5 and 0.15, and with a node dead nothing is gained.**
nginx with TLS gave 1,516 and 882 MB/s in the same hour, for 1.4 and 1.8 s a GB. Of our servers' time, 0.3 to 0.6 is in roles that only idle. Planning ahead was not measured alone.

Three nodes with no TLS, which have no hop to save, got no slower in one run: shuffling went from 1,079 to 1,470 MB/s, a scan from 630 to 683, and 256 random clips from 69 to 43 ms.

## Steps, and what failed

- **Fresh memory** was 15 to 19% of the client's samples: Arrow's pool gives a batch's block back to the kernel at once. Blocks are now used again, and that symbol has left the profile. Setting `MIMALLOC_PURGE_DELAY` did the same, but is not a library's to set.
- **Corking** a front's answers gained nothing, though 43% of its samples are in `write`, one for each record. Nor did OpenSSL on memory buffers. Medians of 25 in turn, for client and server: 1.22 and 1.28 as it is, 1.24 and 1.54 corked, 1.12 and 1.28 on buffers.
- **A faster cipher** is what is left. The OpenSSL inside `cryptography` takes 0.13 s a GB, but offers TLS only record by record through Python. With OpenSSL 3.0, ChaCha20 was 1.7 times as fast as AES on this processor, but Python cannot choose TLS 1.3's suites. We did not want a protocol of our own, nor TLS 1.2.

## `enrich`

A worker commits a batch while `fn` has the next. The copy that `fn` gets is made by the thread that reads it. It reads one batch ahead, and up to three only if `fn` has had to wait, since each holds a lease that a later worker could have had.

Our wrong guess was that overlap could not hurt. In a folder the commit runs in the worker's process, and behind an `fn` of pure Python it waited 5 ms for the interpreter at each step, while it held the folder's turn.
Four such workers took 8.4 and 11.4 s, against 5.3 and 6.6 without overlap. So a folder's worker now commits at once if `fn` kept its processor busy.

A death may repeat only two batches, so one commit is in flight at most. `fn` still waits if a commit takes longer than it does.
That seems to have been so on our busy disk, with batches of 64 and a sleep of 32 ms for `fn`: in one run of 3 s its idle time fell only from 52% to 31%, and the median gap from 32 to 13 ms. The aim was 1%. The folder's rule was not timed on a quiet machine.

[What a clip costs](what-a-clip-costs.md) has the next steps, and the figures of a quiet machine.

## Which ports a client needs

A node's six ports, from 7400, serve clients, objects, the index, `home`, the supervisor and the journal.
Open the first of **every** node to clients, which read clips from the nodes that hold them. A client that reaches half of the nodes or fewer, or whose URL names only one, reads through a front, at several times the cost.
