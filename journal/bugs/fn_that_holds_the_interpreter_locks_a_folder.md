# Fn that holds the interpreter locks a folder

**Found by** a model that tested the clients.

**Promise.** A live worker may take hours over a batch. Only one that is paused in a commit makes a folder's other writers wait.

**How it shows.** On a folder, `fn` works briefly in Python and then calls native code that keeps the interpreter's lock. Now and then every other process's writes, on any branch, wait for that whole call, and fail if it outlasts their timeout: "refs.sqlite is locked by process N, which may be paused".
So `enrich --workers 3` ends with a timeout, with no fault. The script shortens the call to 4 s, and the other writer's timeout to 2 s.

**Cause.** The worker starts `fn` on the next batch while another thread commits the last. If `fn` takes the lock in the middle of that SQLite transaction, it stays open until `fn` returns.

**Fix.** No commit runs beside `fn` any more: see [no deposits](../no-deposits.md).

**Test.** `test_fn_gets_a_batch_only_once_the_last_is_committed` in `tests/enrich/test_enrich_results.py`. [The script](scripts/fn_that_holds_the_interpreter_locks_a_folder.py) first showed it.
