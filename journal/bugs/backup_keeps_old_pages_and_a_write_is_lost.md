# Pages in use on a mount with `kernel_cache` lost a write

**Found by** a model that tested [the dropping of cached pages](a_mount_that_keeps_its_pages_loses_another_hosts_writes.md). 0.5.0 has it too.

**How it showed.** A program on one host sent `refs.sqlite` to a slow receiver with `sendfile`. Another host's import was acknowledged, and a job on the first then erased it. With only hedgerow's processes, a late answer on a mount with several threads did the same, in a narrow window that was forced, and made a reader miss a write.

**Cause.** `POSIX_FADV_DONTNEED` silently spares pages that are mapped, in use or being fetched.

**Fix.** On a shared file system, a reader of a copy reads with `O_DIRECT`. To see whether its copy is current it compares the file's first pages, up to the clock's, where it had asked SQLite.
The first process of a turn compares the cached main file and WAL with such a read. It refuses while they differ.

**Weighed.** The refusal stops a host's writes for as long as a backup holds old pages. Writing the server's bytes over them avoided that, but [could undo another host's writes](paused_opener_writes_old_refs_over_another_hosts.md).

**Cost.** Each turn begins by fetching the refs twice. A reader with old pages in use and no room in `TMPDIR` is refused. A file system that rejects or ignores `O_DIRECT` is read as before. Only `bindfs` was tried.

**Tests.** Those at the end of `tests/storage/test_hosts.py` hold the pages in a mapping and in a socket. The late answer has no test, but the script that showed it passes. `tests/storage/test_cached_pages.py` has sizes around a page and a piece.
