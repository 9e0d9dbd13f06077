# A host that remembered an absent WAL could not read beside a writer

**Found by** a model that tested folders on two hosts. 0.5.0 was not tried.

**How it showed.** On a mount that caches failed look-ups, such as with `negative_timeout=60`, reads were `Unavailable` while another host wrote. Nothing was lost.

**Cause.** The reader saw the WAL in the listing, but its own earlier look-up had cached the absence. Only writers had Linux look names up again.

**Fix.** A reader does so too, for a file that is listed but not found. It costs one `stat` for each file read on a shared file system.

**Test.** `test_a_host_that_remembers_an_absent_wal_reads_beside_a_writer`, in `tests/storage/test_hosts.py`.
