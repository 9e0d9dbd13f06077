# A child hung on what another thread had begun

**Found by** a model that tested the training connectors.

**It showed** as a child that never answered, if it was forked during the program's first filter. A stream that was reading ahead did the same.

**Cause.** The child inherits a module's import lock, or a future, without its thread.

**Fix.** A fork waits up to 5 s for imports that hedgerow caused, and the child forgets any that is unfinished. A stream fetches again what it had asked for before the fork.

**Test.** `tests/client/test_threads_and_forks.py`.
