# A mount that keeps its pages loses another host's writes

**Ended** by [a generation for each turn](../a-generation-for-each-turn.md). The rest of this page describes 0.6.0, and its tests.

**Found by** a model that tested shared folders, as two stale reads and an error that the refs are older, on `bindfs` with `kernel_cache` and caches of 60 s. A second model forced the order, and found the loss. 0.5.0 has it too. Earlier releases and NFS were not tried.

**It shows** with no kill or other fault. One host reads the refs. Another writes `b` and closes them. Then, on the first host:

- A program that has the store open reads it without `b`. Its next write is acknowledged, and **`b` is gone for every host**.
- A new program gets `WrongStore`, "the refs are older than the objects beside them", though the refs on the disk are whole.

After the loss, other hosts either get that `WrongStore` too, or go on without `b`. There `check` counts nothing as missing but says that the refs are older, and `gc` refuses.

**Only `kernel_cache` matters.** The loss shows with the default caches of 1 s, and the false error with none. Caches of 60 s alone, or `auto_cache`, gave right answers.

**The manual does not rule it out.** It allows "NFS, Lustre or the like", names FUSE mounts, and demands nothing of their caches.

**Cause.** Such a mount keeps a file's pages when it is opened again, and a checkpoint often changes `refs.sqlite` without changing its size. `mounts.refresh` renews only the attributes.
`sqlite_copy._read` drops the cached pages of the WAL and its index, but not of the main file, and `Database` drops none. So the first host builds its transaction on old pages, and its checkpoint overwrites the other's.
Dropping the main file's pages by hand, just before the read, gave right answers.

**Fix.** A writer on a shared file system drops its cached pages of the main file and the WAL as it takes its turn. A reader of a copy drops the main file's too. Other FUSE mounts do as much at every `open`.

**Cost.** Those pages are fetched again at each turn, and by such a reader at each call. It was not measured. The call spares pages that are in use, which left [a narrower loss](backup_keeps_old_pages_and_a_write_is_lost.md).

**Test.** `test_a_host_that_has_cached_the_refs_misses_no_write_of_another`, in `tests/storage/test_hosts.py`. Its two cases with `kernel_cache` failed before.
