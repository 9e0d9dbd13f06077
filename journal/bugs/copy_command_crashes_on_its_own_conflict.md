# `hedgerow copy` crashed on its own conflict

**Found by** a model that tested copies. No release had it.

**How it showed.** The refusal to remove what the other store wrote later ended in a `KeyError`, after its message.

**Cause.** The command printed two values for each cell, and that refusal names only the cell.

**Fix.** It prints values only where there are some.

**Test.** `test_a_copy_that_is_refused_names_the_cell` in `tests/cli/test_cli_teams.py`.
