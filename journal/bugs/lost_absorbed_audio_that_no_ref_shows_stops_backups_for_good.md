# Lost audio that no ref showed stopped backups for good

**Found by** a model that tested linked audio.

**It showed** as `backup` and `restore` failing for the branch `/absorbed/`, after the only branch with those clips was deleted.

**Cause.** Backups and `check` took the hidden branch for a ref that shows audio.

**Fix.** In `LostAudio`, which both use, a hidden row is needed only through the rows that link to it. If a segment of hidden rows is lost, its ids are unknown, so any ref with links counts as harmed until `absorb` has dropped it.

**Test.** `test_a_lost_copy_harms_a_backup_only_through_a_ref_that_links_to_it` in `tests/corpus/test_links_keep_bytes.py`.
