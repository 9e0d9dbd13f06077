# Ctrl-C could hang every later call to a folder

**Found by** a model that tested the client, once. Raising `KeyboardInterrupt` at each point of a call in turn repeats it.

**How it showed.** After an interrupt, no call of that process to any folder was answered.

**Cause.** The caller waited on a `concurrent.futures.Future`, whose lock is taken and released in Python code. An interrupt there left it taken, and the loop then waited for it to deliver the answer.
An interrupt in a process's first call could also register a loop whose thread had not started.

**Fix.** The answer comes through a `SimpleQueue`, which is written in C and whose `put` never waits. A loop is registered after its thread has started (`folder/embedded.py`). Backups wait in the same way. It costs nothing.

**Not covered.** The threads that read ahead for a scan or a diff still use futures. An interrupt could hang one of those, but not the loop.

**Test.** `tests/client/test_ctrl_c.py`.

**Wrong guess.** Random signals seemed to repeat it within 40 tries. Python had dropped one in a weak reference's callback, and the script was waiting for it.
