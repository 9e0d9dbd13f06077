# A program that still held a scan waited at exit while the store was silent

**Found by** a model that fixed [Ctrl-C in commands](ctrl_c_is_ignored_while_the_cluster_is_silent.md).

**How it showed.** A program was interrupted, or ended, outside a scan that it had not finished or dropped. If the store was silent, it exited only when that scan's reads timed out.

**Cause.** Python joins the threads that read ahead before it closes the scan.

**Fix.** Those reads are given up when the main thread ends. Another thread may have been handed the scan, so it reads such a piece again for itself, with its whole timeout.

**Cost.** That thread's timeout begins anew. A try that is under way is not cut short, so the exit still takes some seconds.

**Tests.** `test_a_program_that_ends_gives_up_what_it_read_ahead` and the next, in `tests/cli/test_cli_outages.py`.
