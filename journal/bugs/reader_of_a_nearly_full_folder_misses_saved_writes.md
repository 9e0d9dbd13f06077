# A reader of a nearly full folder misses saved writes, and another host then loses them

A model that tested the spare WAL found this. It is a regression: 0.7.0 passes. No release had it.

It breaks the promises that an acknowledged operation is saved, that a pin is never deleted, and that refs are linearizable.

**How it shows.** A folder's disk has under 24 MiB free. A guest, which may only read or is on another host, reads while some local program has the folder open and has written nothing. That program ends. The owner removes a sample and makes a pin, and opens the folder again. The guest still sees the sample, and no pin. If the guest is another host and now writes, it takes the turn with its old copy, and the removal and the pin are gone for everyone, with no error.

**The cause.** A WAL that `sqlite_room.lend_if_full` has lent is all zeros until the first commit. `SqliteCopy._read_whole` takes 32 zeros for a header, and so sets `_counted_by` to an index of no frames. Every loan has that same header and index, so `_is_current` says yes without a look at the main file. Its comparison of whole WALs has the same flaw.

**Fix.** Each loan of an empty WAL gets a random header, which SQLite ignores. To read zeros as an empty WAL would have left readers of 0.7.0 wrong.

**Test.** `test_a_reader_that_keeps_its_copy_misses_no_commit`, in `tests/storage/test_lent_room.py`. The first tests made a new reader for each look.

The script is `scripts/reader_of_a_nearly_full_folder_misses_saved_writes.py`, and `--writes` shows the loss.
