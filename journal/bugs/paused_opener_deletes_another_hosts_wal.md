# A paused writer whose turn is deleted can erase another host's writes

**Ended** by [a generation for each turn](../a-generation-for-each-turn.md). The rest of this page describes 0.6.0, and its tests.

**Found by** a model that tested [the start of a turn](slow_copy_of_a_shared_folder_destroys_its_refs.md).

**How it showed.** A writer was paused as its turn began, and the turn was deleted by hand, which the manual allows only once the process is gone. On waking it deleted another host's WAL, or wrote an old main file over the new one. 2 of 32 rows were left.
The same model found that a kill between making a WAL or index and giving it its rights, under umask 022, stops other users' writes.

**Cause.** A pause can fall between any look at the turn and the next call. That fix added such moments. A pause in the closing checkpoint did the same harm before it. A clone that boots cannot displace a writer at those moments.

**Fix.** None was found. The fix stays, since the loss that it cures took no fault and no operator.

**Test.** The two tests in `tests/storage/test_hosts.py` whose names have `turn_starts` are expected to fail.
