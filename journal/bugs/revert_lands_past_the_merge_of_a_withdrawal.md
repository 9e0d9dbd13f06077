# A revert lands past the merge of a withdrawal

**Found by** the model that wrote the rule on routes, by reading.

**It showed** when a fork's merge was reverted just as the fork's parent was merged with the same withdrawal. The sample returned. The merge of such a revert, made on a fork, did the same.

**Cause.** The plan rested on the branch's history, and premises speak only of its segments. The parent's merge changed none. The storms missed it because their jobs all fork from the trunk.

**Fix.** A plan that asked about routes lands only on the head that it read. On a busy trunk it needs a reservation, which holds back all writes for one try. Only reverts of merges that brought a withdrawal, and their merges, pay that.

**Test.** `tests/behaviour/test_overtaken_reverts.py`, and `RoutesStory` in `tests/simulation/test_undoing_races.py`, whose four seeds all failed before.
