# An idle program of 0.3.0 deleted audio that 0.5.0 wrote

**Found by** a model that tested the store for lost writes.

**How it showed.** A program that had made one pin, and then no call, deleted a later release's clips within about a minute.

**Cause.** 0.3.0 reads the format's version only as it opens a store, and its collector goes on in the background.

**Fix.** [Its commits now fail](collection_of_040_erases_audio_that_050_wrote.md), and a round begins with one.

**Test.** `tests/storage/test_earlier_releases.py`.

**It came back** with [generations](../a-generation-for-each-turn.md), on a shared mount: only the new generation got the trigger, and the old process went on with the file that it had open. The file that is left now gets it too.
A process of 0.3.0 on *another* host shares no index, and sees no trigger, as under 0.6.0.
With 0.3.0 itself on a second `bindfs` mount, a new object was gone within 150 s. It reads no page again that it has cached, so nothing in the file can stop it.

**The fix for another host** uses the one thing that 0.3.0 does look at. Its collector runs only while `index/STORE-ID` exists, and each call opens the store again if that is gone. Later releases kept that very name, as that of the first history.
Now a folder's first stamp names its history anew, so the old index folder is removed before the first write, and never made again. A mount may show it for another minute, so 16 epochs are skipped first, which that collector would have to sweep one by one.
[The script](scripts/idle_process_of_030_on_another_host.py) runs 0.3.0 on a mount that caches for a minute. It lost the new clip before the fix. With it the clip reads, and the old program's write is refused.
The test is `test_the_first_write_stops_a_collector_of_0_3_0_that_sees_no_change_to_the_refs`.

**Where hosts share locks,** as on NFS by default, the old process can be seen though not stopped: SQLite keeps a lock on the main file while it is open. So the refs of a release before 0.6.0 are not moved while that is held, and the write is refused with the cause. With 0.3.0 itself on `bindfs --enable-lock-forwarding`, the new write was refused, the old program's next write was kept, and the new one landed once it had ended. It has not run on a real NFS. The test is `test_so_does_one_on_another_host_which_shares_no_memory_with_it`.

**No fix is possible where they share none,** until the old mount shows the index folder's removal.

- We cannot see it. An idle process need change no file, so the folder is the same as if it had been killed. A store that was left by a kill must open, so we cannot refuse.
- It cannot see us. Before it confirms a write it asks for the index folder, takes locks, reads the WAL's index and its pages, and writes and syncs files. Its mount may answer the first from its cache, the locks are its own host's, and the index and pages are in its memory. Its objects have new names, which a folder that others write to must take. Its WAL is open already, and takes writes even once it is deleted.

So it runs just as it would alone, and confirms. That is the same test's expected failure. Once 0.4.0 to 0.7.0 has written beside it, the harm is done before this release runs.
