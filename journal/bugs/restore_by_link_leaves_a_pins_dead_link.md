# A restore by link leaves a pin's dead link

**Found by** a model that tested the latest fixes of links.

**It showed** as `SourceChanged` from an earlier pin, after a removed row's renamed file was imported with `--link --restore`. A rerun did not mend it.

**Cause.** `links.mend` looks only at the rows that the import's commit or its parent shows.

**Fix.** None yet.

**Test.** `test_a_restore_by_link_mends_the_link_of_a_pin`, an expected failure, and `scripts/restore_by_link_leaves_a_pins_dead_link.py`.
