# `--link` under `--replace` mends no link

**Found by** a model that tested the clients.

**It showed** as a pin that stays unreadable after the mend that the guide advises for a renamed file. A manifest's path changes with the name, so the import needs `--replace`. 0.7.0 has it too.

**Cause.** `links.mend` looks only at commits with `unchanged` rows, and at the links that the new commit shows. A replaced row has the new link.

**Fix.** After a replacement it looks at the links of the commit before. It reads only those with the same audio at another path.

**Test.** `test_so_does_a_link_that_replaces_a_dead_one`, and `scripts/link_under_replace_mends_no_link.py`.
