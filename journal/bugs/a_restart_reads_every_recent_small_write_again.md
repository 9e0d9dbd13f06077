# A restart reads every recent small write again

**Found by** a fault run on fifteen nodes, with seed 811.

**It showed** as two stops of merges, of 31 s and 27.5 s, after all nodes were restarted during an `add`. That run's logs are gone. With `--only add --only 'restart all'` the same pair came twice: 30 s and 8.3 s after about 500 writes, and 32 s and 13.7 s after 1,340.

**Cause.** The first stop is a hundred processes starting on twelve cores, and a cold start's wait for every member. In the second, every holder of the index read the log again from its first segment, with a read of each write's object. A table was saved only at 4,096 writes or four million claims, which a light load takes minutes to reach.

**Fix.** A node saves a table of over 64 writes and under a million claims once it is 10 s old. A busy or an idle store saves as before. In between there are more small runs to merge, whose cost was not measured. The second stop then came once in two restarts, for 5.5 s, which is still over the limit of 3 s.

**What is left.** Three restarts of 7 nodes on four cores had no second stop. In two of 13, the first writes ended 3 to 4 s after the refs served, while a merge that needs no index could land. Each holder spent 0.3 to 2.4 s of that asking its helpers about 52 to 69 writes. The rest was not traced. An index opens its store, and listens, only once the refs serve.
A holder could read so few by itself. But when all are slow for want of cores, that repeats their work, which is [what helpers are for](../index-shares.md). It was left in 0.8.0.

**The second fix.** A holder's own part now tells a slow helper from slow times. Once that is done, the holder waits three times as long, or 0.25 s, and then works out the others' parts one by one, while their calls stay open. Whichever ends first counts. If all are slow, no work is repeated. In the simulation, with two holders 5 s late, the first write took over 3 s, and now takes under 1. [Forking the roles](../forking-the-roles.md) also lets the holders start together.

**Test.** The wait for helpers has `test_after_a_restart_a_write_waits_for_no_machine_but_one_holder`. The fix has `test_a_node_that_restarts_need_not_read_its_many_small_writes_again`, and [the runs](../faults-while-machines-change.md#the-runs-of-080).
