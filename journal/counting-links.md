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

## When garbage goes, as of 0.9.0

| what | when it goes |
| --- | --- |
| What crashed or refused writes left, but for audio | About a minute later. After a cold start, or when a process opens a folder, it may wait a week. |
| Commits that only force-deleted branches held, and their audio | In a full collection. A merge that another branch has reverted stays, with its history. |
| Audio that a crashed or refused write sent | In a full collection. Until then a rerun need not send it. |
| Replaced blocks of the log and tables of refs | After a week, or in a full collection that is short of room. Those from before a cold start are spared even then. They hold no samples. |

In a folder, the programs that write do the collecting. One that starts when no round has begun for 90 s runs what is due, and waits up to 30 s for that as it exits. If short commands never leave time for a full collection, run `hedgerow gc`.

Both run beside the load, ignore the timeout, and outlast each outage of up to 60 s. A full collection also starts by itself
after 1,000 forced deletes, a day after one, or within about two days of an upload of audio. One that a node missed is repeated when all nodes answer again, and one that ran in the week after a cold start may be repeated when that ends.

A full collection reads the refs, the new commits and the garbage. The first after an upgrade or a restore reads all history. It works when a disk, its inodes or a quota run out, in a bucket too. For that a folder reserves half of what it has stored, up to 16 MiB, in `writer/`. On a shared file system it also holds room to copy its metadata. The next `gc` that ends with room to spare takes it back. Unless `gc` asks, the next waits 20 times as long as the last took, or less if that freed over 10,000 packs of commits.
