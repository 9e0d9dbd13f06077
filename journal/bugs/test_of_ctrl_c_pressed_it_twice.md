# A test of Ctrl-C pressed it in two threads

**Found by** a full run of the tests. The product was not at fault.

**It showed** as a failure, now and then, of `test_ctrl_c_as_a_pool_starts_its_thread_lets_the_program_end`.

**Cause.** Its patch raised in every thread that started another, so two tracebacks raced for the last line.

**Fix.** It raises only in the main thread, as Python does. The assertion is the same.

**Test.** That one, 20 times beside a full load.
