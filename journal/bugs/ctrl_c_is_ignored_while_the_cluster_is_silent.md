# Ctrl-C did not end a command while the cluster was silent

**Found by** a model that tested the clients.

**How it showed.** With every node paused, `export` ended 58 s after Ctrl-C, and `import`, `sql` and `enrich` were as slow. With `--timeout 3`, `import` took 14 s to fail and `enrich` 16 s.

**Cause.** Ctrl-C reaches only the main thread, which then waits for threads that each retry for the whole timeout. The workers of `enrich` did the same, and a thread inside DuckDB hears no signal.
The test found another: Ctrl-C while a pool starts its first thread left one that Python never wakes, and the program never ended.

**Fix.** `util/giving_up.py`. Work for another thread is given up when its pool's block fails, when its stream is closed, or at a command's Ctrl-C. `Session.exchange` then retries a call for 2 s at most.
No try is cut short, and a call that is given up ends as one that timed out, so a rerun is as safe as before. `enrich` tells its workers through a pipe, and `sql` runs its query in a thread.

**Cost.** After Ctrl-C, a batch of `enrich` that cannot be saved within 2 s is computed again by the next run. SIGTERM keeps the whole timeout.

**What is left.** Ctrl-C takes 3 to 8 s, since tries and the calls that tidy up still wait out a silence. `--timeout` is for each call: at 3, `import` fails in 5 s and `enrich` in 8 s.
A program of one's own also [waited at exit](exit_waits_for_a_held_scan.md).

**Test.** `tests/cli/test_cli_outages.py`.
