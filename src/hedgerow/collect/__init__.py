"""The garbage collector. docs/internals/collector.md gives the argument for its safety.

`routine` runs a round every half minute: it closes `epochs`, has `sweep` free what they never published, and moves
old keys to the `archive`, the log to objects (`logparts`) and idle refs to tables (`parking`). `full` frees
what no ref reaches, which the `tally` of links tells it. `check` verifies what they do reach.

Why nothing that is needed is deleted. Every deletion rests on a fact that can never change again, so collectors may
overlap, pause or crash.

1. An object's name starts with the epoch in which its operation began, and the transaction that publishes it is guarded
   by that epoch's still being open. So once an epoch is closed, what it published is final.
2. That same transaction saves an op record, which names the objects. So a sweep learns what a closed epoch published
   from its op records, however the branches move meanwhile, and deletes only the rest.
3. A published commit that no ref reaches could still be pinned by its id. So a full collection first condemns it, which
   stops new operations from naming it, and closes the epochs of those that began earlier. It then looks again, and
   deletes only what is still unheld.
4. Objects are deleted only while they bear this store's mark and no other's (`deletion`). Refs that went back too
   little for a mark to show it have had a cold start, and what was unpublished then waits a week (`sparing`).
"""
