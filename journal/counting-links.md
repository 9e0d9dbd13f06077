# A full collection counts links

**Problem.** It marked every pack, read the whole log three times, and listed every epoch. With no garbage that took 14 s at 100,000 merges and 109 s at 690,000, and 20 bytes of memory an object.

Only the last option was built.

| option | why not |
| --- | --- |
| Seal what the trunks reach, and mark the rest | Abandoned branches stay unsealed, so each collection reads them again. Sealing them too makes their delete unseal everything. Any rule for what is a trunk leaves one delete that costs all history, in time and in memory. |
| Generations by epoch | A branch that was abandoned a year ago costs the year. |
| One witness for each pack | When a witness goes, finding another means searching all that is newer. |
| **Count the links to each pack and segment** | Kept. Links are hashes, so there is no cycle, and nothing ever unseals. |

**The counts are small.** A count is stored less 1, so a job's pack and its segment take no key. A trunk's pack that was forked from takes one.
Being counted is then -1 and a link +1, in either order, so the log and the ledgers are counted by separate cursors. The table is a tree that shares its unchanged nodes. A stack of tables, as for parked refs, would now and then rewrite everything.

**Lost packs.** We first meant to count what the op records say a lost pack may reach. But that guess can include its own children, and a cycle is never freed. So such a pack has no counted links, and holds its guess only while it is held itself.
A pack that is lost after it was counted costs nothing until it is garbage. Then all is counted again.

**Deleting.** Listing every epoch had silently covered crashes, holds, spared objects and absent nodes. Each now leaves a note of its epoch. A queue of names would grow for as long as a node is away.
So garbage that comes back into an old epoch, as from a late put, waits for `check` or for [a patrol](bugs/garbage_that_the_tally_forgot.md).

**What the simulator caught.** `test_tally.py` compares with a plain mark. Its second seed showed a leak: a collection died between recording a pack as gone and saving its counts, and the next skipped the pack without deleting it.
Reading that trace showed worse. A collection that frees in several turns kept its guard between them, so a late repeat of "spare this" could have undone the next turn's condemning. Each turn now takes a new guard. Seven planted faults are caught.

**Figures.** Three local nodes on three cores of a busy machine. Both releases began from the same stores, aged by 0.6.0, and ran in turn. Before each run came 100 jobs and 10 forced deletes.

| seconds | 5,000 merges | 100,000 |
| --- | --- | --- |
| 0.6.0 | 0.75, 0.79, 0.80 | 13.8, 12.6, 12.3 |
| Now | 0.57, 0.36, 0.31 | 0.29, 0.28, 0.31 |
| The first after the upgrade; 0.6.0's first | 1.6; 1.1 | 14.5 to 17.6; 12.6 |

**What still grows.** Each collection lists the refs, and the numbers of the epochs. With an untidy epoch it also reads the key of every block of the log, which is one for 512 segments.
