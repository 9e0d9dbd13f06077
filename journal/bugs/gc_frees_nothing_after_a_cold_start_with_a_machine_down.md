# After a cold start without one machine, `gc` freed no new work for a week

**Found by** a model that tested the collector. A job was written once every machine was back and whole, and deleted by force. `gc` freed none of it. No release had it.

**Cause.** A look whose listings stay partial spares the next epochs whole, since lost refs may have opened them. That also kept whatever these refs went on to publish there.

**Fix.** The look notes the first epoch that has yet to open. From that one on, what a ledger lists was published after the look, and is no lost write.
A full collection that ran while anything was spared is due again when that time is up.

Sparing only what no ledger lists in every epoch would have been simpler. But a part is published before the write that names it, which may be the lost one.

The same model saw by reading that `gc` in a loop can open more than the eight epochs that were spared, between two stamps. It is 256 now.

**Cost.** What refused writes leave in the two hours after such a start waits a week. What is written in the epoch of the look, about half a minute, still waits a week, and `gc` does not say so. `check` does not count the rest as orphaned before it is freed.

**Test.** The last two in `tests/simulation/test_partial_listings.py`, and `test_a_full_collection_that_had_to_spare_is_repeated_once_when_the_time_is_up` in `test_cold_starts.py`.
