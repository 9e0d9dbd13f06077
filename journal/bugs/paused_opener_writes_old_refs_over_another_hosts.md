# A writer that was paused as it opened the refs wrote old ones over another host's

**Found by** a model that tested [the fix for pages in use](backup_keeps_old_pages_and_a_write_is_lost.md). No release has it.

**How it showed.** On a mount with `kernel_cache`, a program held old pages of the refs. A writer was paused as it renewed them, and an operator deleted its turn. It woke, and 30 rows that another host had added were gone.

**Cause.** To renew the pages, it wrote back what it had read from the server before the pause.

**Fix.** It no longer writes. It is `Unavailable` while the pages differ. A look at the turn would not do, since the pause may come between the look and the write.

**Cost.** On such a mount, a host cannot write while a program there keeps old pages in use.

**Test.** `test_nor_does_one_where_another_program_holds_those_pages`, in `tests/storage/test_hosts.py`, now requires that the file is left alone, and that the write succeeds once the pages are let go.
