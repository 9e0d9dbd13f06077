# A refused write to a full folder stops the program's reads

A model that tested the spare WAL found this. It is a regression: 0.7.0 passes. No release had it.

It breaks the promise that a full folder can be read.

**How it shows.** A program has a folder open and has written to it. The folder is too small to have spare files. Its ext4 disk, which also has the temporary folder, fills into the reserved blocks. The program still reads. It tries one write, which is refused. Its next read is `Unavailable`, with "No space left on device".

**The cause.** `SqliteRefs._run` now disconnects after `SQLITE_FULL`, so that the next opening can borrow the spare files. With none to borrow, it has given up a connection that could read, and cannot open another. The WAL still has commits, so `SqliteCopy` needs temporary files.

**Fix.** It disconnects only if the spares can be lent, and are large enough for the WAL.

**Test.** `test_a_refused_write_closes_the_refs_only_if_a_loan_can_open_them_again`, in `tests/storage/test_lent_room.py`.

The script is `scripts/refused_write_to_a_full_folder_stops_the_programs_reads.py`.
