# A restore by link leaves a pin's dead link

**Found by** a model that tested the latest fixes of links.

**It showed** as `SourceChanged` from an earlier pin, after a removed row's renamed file was imported with `--link --restore`. A rerun did not mend it.

**Cause.** `links.mend` looks only at the rows that the import's commit or its parent shows.

**Fix.** It asks for every row that the commit has or had for those ids. Those are the rows whose links a write of stored audio absorbs, and one function finds both.

**Test.** `test_a_restore_by_link_mends_the_link_of_a_pin`, and `scripts/restore_by_link_leaves_a_pins_dead_link.py`.
