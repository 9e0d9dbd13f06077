# A busy source is read again until the timeout

**The problem.** Amazon's S3 answers `503 SlowDown` while it scales. A relay that did so for 15 s ended a scan of linked audio after 7.7 s, with a `timeout` of 60 s: the client had five fixed pauses, the same in every worker. An import gave a disk 0.6 s, and only for some of its reads.

| option | result |
| --- | --- |
| More fixed pauses | Users still could not choose, and all workers would come back at once. |
| Each read waits for the whole `timeout` | Right for a scan, which ends at its first failure. But `check` and `link absorb` go on, and would wait a minute for every 32 clips of a dead bucket. |
| Remember a dead source in the process | A program that catches the error and tries again would get no patience. |
| **Share one patience within a piece of work** | Chosen. Once a source has used it up, its reads are tried once until one succeeds. A check of 50 clips waits 60 s in all, on a simulated clock. |

Pauses are drawn between 0 and a bound that doubles from 0.1 s to 2 s. Only faults that can pass are waited for: a list of `errno` values and statuses, where before it was all but a few. So a full `TMPDIR` or an untrusted certificate stops at once. The price is that a bad sector, or a wrong port, now takes a minute to report.

For an import's files I first meant to start a failed pass again, and skip the rows already given. That needs no change in any reader, but a folder that gains a file meanwhile would shift the count, and drop a row silently. So files are read through one class that retries each read. Decoders open files themselves, and their whole work for a row is done again.
An Arrow file, and a recording that is measured, are mapped into memory, where a failed read cannot be tried again.
