# Audio that stays where it is

## The problem

A model that tried the store as a lab's data lead could not start without copying 100 TB. With a column of paths instead, it overwrote a clip, and neither the digest nor `check` noticed.
The aim was links, with one promise: a pin gives the same bytes, or an error.

## The design

| promise | the one place that keeps it |
| --- | --- |
| A link equals a stored clip | It lies in the column of large payloads, and starts with the same key. No code that names or compares rows changed. |
| Op ids go by the hash | The request is hashed without its links. A clip under 8 KiB is hashed by its bytes, so those travel, and the store drops them. |
| Bytes or an error | Every answer passes `Session.exchange`, which fetches and verifies. In the store, any other way to a link's bytes raises. |
| Nothing outside a place | `Link.decode`, which both sides use, and an `openat` with `O_NOFOLLOW` for each part. |
| A link proves nothing | Its key is never looked up among the parts. Absorbed bytes are found by the whole link. |
| Stored audio never gives way to a link | `meetings.keep_bytes`, in the one function that joins rows. |

## Options

**Where absorbed bytes live.** No commit may change, so rows cannot be written again.

- Parts that are found by hash: a guessed hash would read any stored clip, and the collector, `check` and backups would each need a new kind of root. Not built.
- Rows of a hidden branch, one for each link. Chosen: nothing in `collect/` or `backup/` changed. The cost is that absorbed audio is never freed, even once no ref has its link.

**Real bytes for a linked row.** The import is `unchanged`, so nothing would name its parts.
Storing the row again, as a merge does for lost audio, moves it to the end of the scan. A rerun would then change the digest, and earlier pins would stay unsafe. So the link is absorbed, before the write lands.
The first version forgot an absorbed link that is replaced by another link. Random histories against a store with no links found that: 16 of 38 seeds failed.

**The S3 library.** obstore was the plan, as it is for a cluster's bucket. But a child that is forked after its parent has used it hangs at its first read, and that is how a `DataLoader` starts workers.
Arrow's S3 was not tried. Links need only GET and a listing, and the signature was written already, so they use `http.client`. It reads as fast as obstore (below). The cost is that a machine's role and proxies are not supported.

**A corpus in a bucket.** The importer opens paths in about twenty places. Instead of a file system layer, a temporary folder mirrors the bucket, with holes for audio, in tars too. The tests hold nine layouts equal to their imports from a disk.

## Figures

`benchmarks/links.py --clips 2000`: clips of 320 KB, with Garage and a store in a folder on the same three cores of a busy machine. Medians of three rounds. The target was 80% of the reads alone.

| MB/s | files | tars |
| --- | --- | --- |
| The same reads alone, 32 at once | 478 | 228 |
| obstore alone | 475 | 275 |
| A scan | 359 (75%) | 232 (102%) |
| An import by link | 186 (39%) | 49 (22%) |
| Bytes that a linked row adds, with its duration | 118 | 89 |

**The import misses the target, and the scan of files nearly meets it.** The server shares the cores here, so the rates follow CPU. For 320 MB, the reads alone take 0.5 s of the client's, and an import 1.9 s:
0.7 s to read, 0.3 s to check and gather the clips, 0.15 s to hash, 0.1 to 0.25 s for the mirror, and the rest outside those, as in the store. In a tar, each clip also costs a request for its header.
One pass over each tar would save that. A distant server was not tried.

Since that table, an import reads 32 clips of a bucket at once instead of 8, and a scan copies each clip straight into its batch. Neither showed a gain: 41% and 73%, with the cores yet busier, so that the reads alone ranged from 194 to 417 MB/s.

Clips of 960 KB gave 25%, 69% and 166 bytes. An import commits once for each 22 MiB that it reads, so rows of larger clips share a commit among fewer, and should pass 200 bytes at about 1.4 MB.
