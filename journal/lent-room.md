# Room that is lent, and not freed

**Problem.** A folder's `gc` must commit before it deletes, so it [gives up a ballast](bugs/gc_of_a_folder_fails_on_a_full_disk.md). Those blocks may go to [root's reserve](bugs/gc_fails_on_an_ext4_that_root_has_filled.md), or to a program that is still filling the disk.

| option | verdict |
| --- | --- |
| A ballast larger than the reserve | Not built. That is 5% of the disk. |
| Delete before any commit | Not built. Only a commit fences off the writers that may yet publish an object. |
| Rename the ballast to the WAL | Not built. SQLite deletes that as it closes, so a delete would leave nothing for the `gc` after it. And 0.7.0 truncates the ballast. |
| **Two more files, lent by hard links** | `gc` works on an ext4 that root has filled, and beside a program that takes every freed block. |

What the argument needed:

- The first connection truncates the WAL's index. So the lender holds a user's lock on it, and zeroes it, which makes SQLite recover as usual.
- A WAL that a crash left is copied into the spare, and synced, before the spare takes its name. The rest is zeroed, or a WAL that was put back could continue into the commits of an earlier loan.
- Readers of a copy tell WALs apart by their headers. We first lent zeros, which [lost writes](bugs/reader_of_a_nearly_full_folder_misses_saved_writes.md), so it is random.
- The end of the last loan is synced before the spare is overwritten.
- A process whose refs were replaced may still write to the spares. Its lock on the index shows that. A count of links shows `cp -al`.
- A process that meets a full disk closes the refs, so that its next try can be the first to open them.

**Cost.** Up to 8 MiB more in a local folder. On a full disk, the first to open the refs overwrites that.

**Left.** Nothing is lent while another process keeps the refs open, on a shared file system, or where an overwrite takes new blocks, as on btrfs. The ballast alone serves there. And any commit may use the loan, so about a hundred new branches can leave deletes and `gc` no room. An expected failure shows that; no fix was tried.
