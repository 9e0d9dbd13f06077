# A command's Ctrl-C handler did too much

**Found by** a model that read the [fix for Ctrl-C](ctrl_c_is_ignored_while_the_cluster_is_silent.md), which caused it. No release had it.

**How it showed.** A program that called a command in its own process, and went on after Ctrl-C, retried every later call for only 2 s. In `cluster recover`, Ctrl-C raised at any line, where it used to cancel at the next wait.

**Cause.** The program's interest was given up for good. `asyncio.run` cancels only if it finds Python's own handler.

**Fix.** The program gets a new interest when the command ends. Calls and work that had begun keep the old one, so they do not hold up the exit. `recover` puts Python's handler back.

**Cost.** None.

**Test.** `tests/cli/test_cli_outages.py`.
