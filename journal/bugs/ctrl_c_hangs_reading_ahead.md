# Ctrl-C could hang the threads that read ahead

**Found by** reading the code.

**It showed** as no answer to a later stream, when an interrupt was raised at each point in turn.

**Cause.** A future, a pool's semaphore and a starting thread each take a lock in Python code.

**Fix.** `Pool` takes the first two in C, and the main thread starts workers through a daemon. That costs one more thread start for each.

**Test.** `tests/client/test_ctrl_c.py`.
