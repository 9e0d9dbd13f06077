# A backup was called whole while earlier commits needed their sources

**Found by** a model that tested linked audio.

**It showed** as `linked` = 0 in `backup` and `check`, once the linked rows had been removed.

**Cause.** Links were found by listing each branch and pin, in the live store.

**Fix.** They are found from the log, for the backup's own instant. A segment's rows count if the commit that wrote it shows them. `link absorb` needs no ref, since nobody could have found those commits. A dead source that only history needs is counted apart, or it would fail `check` for ever. This is [the unreleased fix](../unreleased/bugs/counted-from-the-refs.md), less its saved counts.

**Test.** `test_a_backup_counts_the_links_of_earlier_commits` and those after it, in `tests/corpus/test_links.py`.
