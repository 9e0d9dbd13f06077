# Built-in replicas, or an S3 server

**Question.** Is our own replication worth its code, when an S3 server would do the job?

**Measured.** `benchmarks/object_stores.py`: a cycle is a 1 MiB put, a 1 KiB put and four 16 KiB reads. Both sides
keep three fsynced copies on one disk. S3 is three Garage 2.2 servers, through obstore. Runs last 2 or 3 s, on 32
cores with a load average of 43 to 56 from other work.

| store | at once | cycles/s, each run | p50 ms | server CPU ms a cycle | caller CPU ms |
| --- | --- | --- | --- | --- | --- |
| replicas | 3 | 139, 112 | 22, 25 | 14, 13 | 11, 10 |
| replicas, TLS | 3 | 112 | 24 | 17 | 15 |
| Garage | 3 | 19, 18, 20 | 165, 166, 148 | 118, 97, 86 | 12, 9, 8 |
| replicas | 24 | 322, 263 | 71, 85 | 15, 14 | 10, 10 |
| replicas, TLS | 24 | 228 | 96 | 16 | 13 |
| Garage | 24 | 42, 46, 59 | 541, 495, 380 | 83, 71, 68 | 9, 7, 7 |

**Chosen.** The replicas are the default: about six times the rate for a quarter of the CPU. The caller's share
includes writing its local copy. S3 stays as an option. This says nothing about Amazon or other servers.

**What we assumed of S3, and checked.**
- Amazon's API reference: a listing page and a bulk delete hold 1,000 keys at most, a put is never partial, and a
  missing key is 403 rather than 404 without the right to list. Its guidance: reads follow writes, and a prefix takes
  3,500 writes and 5,500 reads a second, then answers 503. Each epoch is a new prefix, so plan on those rates.
- A missing bucket is a 404 too. Only the code `NoSuchKey` counts as absence.
- **Wrong guess:** that a bulk delete ignores missing keys, as Amazon documents. Garage fails them, so such a batch is
  sent again key by key. That failed at first as well, since obstore sends even one key as a bulk delete unless told not to.

## Timeouts and retries, as of 0.9.0

Stop every node before you copy the bucket to move it. A node refuses to start while another runs with a different `bucket` or `prefix`. It cannot tell whether another `endpoint` is the same server.

- An upload may take 2 minutes up to 256 KiB, 20 minutes up to 16 MiB, and 4 hours beyond. Other calls fail after 30 s of silence.
  All of a node's calls fail once the bucket has answered it nothing for 8 s, not even small reads.
- A read, or an upload of up to 256 MiB, is sent again if it is late: after a second, a second more for each 4 MiB, and twice the usual time. Further tries go out after 4, 16 and 64 times as long.
- An object is damaged if all its reads break off at one byte, while others succeed.
