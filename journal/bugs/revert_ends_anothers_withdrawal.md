# A revert ended another's withdrawal

**Found by** a model that tested merges and undoing. Equal removals were a known issue.

**How it showed.** A withdrawn sample returned when a mistaken removal of it was reverted, or the merge of a fork of the branch that had withdrawn it. Merging that branch then changed nothing.

**Cause.** Removals that did not know of each other counted as one. And a revert's put restored a withdrawal for every branch that had it.

**Fix.** [A revert speaks only for its own commit](../undoing-asks-revisions.md#whose-withdrawal-a-revert-ends).

**Test.** `tests/behaviour/test_anothers_withdrawal.py`, and `tests/laws/test_what_a_client_sees.py`.

**Cost.** Reverting a merge that brought another branch's withdrawal reads every commit since.
