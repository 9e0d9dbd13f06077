# A result is committed before the next batch

**Problem.** [Deposits](enrichment-leases.md) let `fn` run beside the last batch's commit, and were meant to keep a death's cost at one batch. For a worker that was restarted, it was [two](bugs/killed_worker_costs_two_batches.md).

| option | result |
| --- | --- |
| Let a later worker save the deposit | Not built. It was so once, and [committed the old function's values](bugs/rerun_after_detach_commits_the_old_functions_values.md). Nothing tells whether two processes have the same `fn`. |
| Let the coordinator commit it | Not built. It has no engine, and would need the worker's rights after its death. |
| Have the test wait for the commit before it kills | The unreleased work did that. It makes the test weaker. |
| Commit first | Chosen. It deletes deposits, their standby on a second node, and their rules for tokens, undoing and late workers: about 150 lines. |

**Cost.** `fn` waits for each commit, where it waited for a call to the coordinator and its standby. A `fn` that took under a quarter of a commit's time, or gave over 4 MiB, waited already.
The worst case is a batch that takes as long as its commit, which can take twice as long. The next batch is still read ahead.

The tests of deposits went with them. What they guarded against, a dead worker's result that lands later, cannot happen now.
