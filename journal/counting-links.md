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

A full collection starts by itself
after 1,000 forced deletes, a day after one, or within about two days of an upload of audio. One that a node missed is repeated when all nodes answer again, and one that ran in the week after a cold start may be repeated when that ends.

In a folder, a writer that starts when no round has begun for 90 s runs what is due, and waits up to 30 s for that as it exits.

A full collection reads the refs, the new commits and the garbage. The first after an upgrade or a restore reads all history. It works when a disk, its inodes or a quota run out, in a bucket too. For that a folder reserves half of what it has stored, up to 16 MiB, in `writer/`. On a shared file system it also holds room to copy its metadata. The next `gc` that ends with room to spare takes it back. Unless `gc` asks, the next waits 20 times as long as the last took, or less if that freed over 10,000 packs of commits.

## The steps in full, as of 0.9.0

1. Close and sweep all epochs, and count the links of the packs in their new ledgers.
2. **Condemn** each pack and part that no ref reaches. A request that names one of those commits by id now waits.
3. Open an epoch and close the earlier ones. Every running operation now knows what is condemned.
4. Count those epochs too, and look again. This time only what is condemned may go, so every other pack holds what it links to. So do the refs, and every head that an op record has named since step 3.
5. Spare each condemned pack or part that is now held, and record the others as **gone**. Their commit ids now raise `NotFound`. A read asks that once it has its answer, unless it knows of a pin.
6. Save the tally without their links. Then erase their segments from the log, and delete the objects by name.
7. List the epochs that are new or **untidy**, and delete what nothing names.

The tally is saved whole, in one transaction, with the epoch up to which it has counted. So each pack's links are added once, and taken off once.
It is made again from all history after a restore, a lack of room, or the loss of part of it or of a pack between those two moments.

An epoch is noted as untidy while objects in it are being dropped, when a deletion there is put off or missed by a node, and when `check` finds an orphan in it.
Garbage can also come back, by a late put or on an old disk. So all epochs are untidy once the map has changed, or a voter has stopped or started. Each collection then lists about a million entries of the log, newest first, and calls for the next. Otherwise a collection takes some by lot: about 1,000 entries of the log, or an eighth of the new ones.

A dead collector is replaced within about 40 s. Until then a condemned commit may be `Unavailable` by its id.
If a pack is lost before it is counted, the op records of its commits give their parents and segments. Where one has none, as a root or a subset does, every pack up to its epoch is kept.
A pack is kept whole if any of its commits is reachable. To keep objects that no commit refers to, list them in a `Root` record, under a key that starts with one of `ROOTS` in `format/records.py`.

A part is published by joining the log, so an upload holds no epoch open, and routine rounds keep every part.

While an upload renews its lease, no part is condemned that is as new as its beginning.
