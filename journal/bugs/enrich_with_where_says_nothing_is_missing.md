# `enrich --where` said that nothing was missing

**Found by** a model that tested the clients.

**How it showed.** Rows that passed the filter came during the run, and the last line said that none lacked the key.

**Cause.** With a filter, the command counted nothing.

**Fix.** It counts those too. If the branch lacks any value, that costs a scan of the ids that pass, and a look-up of each.

**Test.** `test_it_counts_what_came_during_the_run_and_passes_the_filter` in `tests/cli/test_cli_enrich.py`.
