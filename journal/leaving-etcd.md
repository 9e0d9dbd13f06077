# Moving 0.3.0's refs out of etcd

**Problem.** A stopped cluster of 0.3.0 has its refs in three or five etcd folders, of which a minority may be old, empty or damaged.
Starting them together can lose acknowledged writes, and `--force-new-cluster` drops the entries that a member does not know to be committed.

| option | result |
| --- | --- |
| Keep 0.3.0's cold start, and read the cluster that it makes | Not built. It needs about 1,500 of the lines that were to go, and changes the folders, so each crash leaves a new state. |
| Read the database and replay the log in Python | Not built. It means writing etcd's transactions again. |
| Each member migrates its own folder, and the highest revision wins | Wrong. A deposed leader's log can be the longest, and lack acknowledged writes. `forked.tar.xz` is such a cluster. |
| **Each member opens a copy as a cluster of one; all read the copy with the best term and index** | Kept. |

The copy's log is first marked as committed to its end. That may apply a write that was never acknowledged, which a client must allow for anyway.
The original is only read, and making the journal is one rename, so after a crash everything simply runs again.

**Membership is not parsed.** 0.3.0 had to know who voted. Here the rule is that a majority of logs are intact and no better than
the chosen one. A learner's copy does not open, and its log still counts. The price: a node killed between discarding its old folder and
making the new one counts as a bad disk. With another bad disk of three, the upgrade waits for `recover --salvage`, where 0.3.0 went on.

**Damage.** Each database is audited as in 0.3.0, and copies are compared at the last revision that both have. One that differs from two that agree is outvoted.

**Wrong guess:** that copies whose last transactions differ have forked, and cannot be compared. A database whose `consistent_index` is damaged
skips entries, so its revisions shift, and it looked like a fork and was taken unchecked. We found that by reading, and a test then lost writes.
Logs that end in one term cannot have forked, and an entry makes one revision at most. Both are now checked.

**Keeping 0.3.0 out.** 0.3.0 refuses a folder with a mark that it does not know, so the first act of a node is to rename its mark. With `[etcd]`
the store's record is also replaced by one of a format that 0.3.0 refuses, which stops a node with an empty disk too.

**Evidence.** The tests use six clusters that 0.3.0 wrote. We also ran 0.3.0 under four writers, 25 times, on 1, 3 and 5 nodes and with `[etcd]`. Each time it was
stopped or killed, in some runs with a member behind or rejoining. A minority of disks were then made old or empty, or had bits flipped or a file cut or deleted, and up to four
starts of the new release were killed at random moments. Every run came up by itself with every acknowledged merge.

400,000 keys of 400 bytes, a database of 226 MiB, took 53 s on three nodes that shared one machine at a load of 60. With pages of 2,000 keys and one Go thread
it was 81 s, at a load of 40. The stores in the tests take 2 to 4 s.
