# A late answer keeps old pages, and a write is lost

It has the cause and the account of [pages in use](backup_keeps_old_pages_and_a_write_is_lost.md).
