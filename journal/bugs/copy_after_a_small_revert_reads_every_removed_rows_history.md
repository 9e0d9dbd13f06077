# After the revert of a small merge, `copy` reads the history of every removed row (open)

**Found by** a model that tested the [fix for hidden restores](copy_loses_a_hidden_restore_and_says_nothing.md), of which it is a cost.

**How it shows.** Between two copied pins a job forks, the trunk removes or replaces rows that have keys, and the job is merged and reverted. With 1,000 such rows and 2 keys, the copy took 37 s on busy cores, and 0.4 s before that fix. It grows with rows times keys. The copy is right.

**Cause.** `left_behind._hidden_throughout` compares the job's head with the trunk, so all those rows count as hidden, though the job touched none. A history is read for each of their values.

**Considered, not tried.** Keeping only the rows in the job's diffs could miss a hidden value, which no diff lists. Skipping such reverts again would drop the check. Either might turn a report of what stayed behind into silence, which is worse than a wait.

**Test.** The expected failure `test_the_revert_of_a_merge_reads_no_history_of_rows_that_it_never_touched` in `tests/client/admin/test_copy_costs.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
