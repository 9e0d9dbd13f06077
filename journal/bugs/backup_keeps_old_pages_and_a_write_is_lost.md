# Pages in use on a mount with `kernel_cache` still lose a write (open)

**Found by** a model that tested [the dropping of cached pages](a_mount_that_keeps_its_pages_loses_another_hosts_writes.md). 0.5.0 has it too.

**How it showed.** A program on one host sent `refs.sqlite` to a slow receiver with `sendfile`. Another host's import was acknowledged, and a job on the first then erased it. With only hedgerow's processes, a late answer on a mount with several threads did the same, in a narrow window that was forced, and made a reader miss a write.

**Cause.** `POSIX_FADV_DONTNEED` silently spares pages that are mapped, in use or being fetched.

**Fix.** None yet, and the README warns of that option. Comparing the file with a read by `O_DIRECT` may show old pages, and was not tried.

**Test.** An expected failure at the end of `tests/storage/test_hosts.py` holds the pages by mapping them, and reads. The erasing write and the late answer have no test.
