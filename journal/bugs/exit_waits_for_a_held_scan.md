# A program that still holds a scan waits at exit while the store is silent (open)

**Found by** a model that fixed [Ctrl-C in commands](ctrl_c_is_ignored_while_the_cluster_is_silent.md).

**How it shows.** A program is interrupted, or ends, outside a scan that it has not finished or dropped. If the store is silent, it exits only when that scan's reads time out.

**Cause.** Python joins the threads that read ahead before it closes the scan.

**Considered, not built.** Giving those reads up when the main thread ends. Another thread may have been handed the scan, and would then fail after 2 s of an outage that its timeout covers. A fix must read those pieces again for it.

**Test.** `test_a_program_that_ends_gives_up_what_it_read_ahead` in `tests/cli/test_cli_outages.py` is expected to fail.
