# Repair in batches, restarts, and full disks

*Since then, [the catalog outlasts a start](a-catalog-that-lasts.md). [History, measured](history-measured.md) has later figures.*

**Problem.** Refilling an emptied node took 94 s at 100,000 merges. Once, the node then held 123,029 records twice and read
50 times slower. A restart slowed with the store's age, and `gc` could not free a full disk.

The figures are from three nodes' `blobs` and `keeper` processes alone, on one busy machine and one disk, over logs of
900-byte objects that a script wrote. Each is one run. About 2.5 s of each is the processes' start and the wait that
[wholeness](repair-and-wholeness.md) requires.

## Records stored twice

A look-up guessed a hash's place in the log's index as if hashes were spread evenly, and read only around there. But a feed
is sorted, and comes in pages of 50,000. A log that is half refilled holds only low hashes, so the guess missed, repair
took the copy for absent, and stored it again. A read that met two records, or none, went the slow way. Chosen names would
have skewed the hashes too. The guess is now only the first step of a bisection.

## Refilling a node

| seconds | 100,000 objects | 300,000 |
| --- | --- | --- |
| 0.4.0 | 51 | 199, with 101,604 records twice |
| 1,024 objects a call, and 256 a synced write | 32 | 190 |
| and look-ups, weighing and serving by the epoch | 7.5 | 22.5 |
| and no system call for each object | 6.1 | 17.8 |

We expected the batches to do it all, and they did little. Each name still took several system calls, in eight threads at once.
After each a thread queued for the interpreter's lock, and each thread walked the same new tail of the log.
The keeper also weighed its copies by asking for a file of each name, though most are records.
What remains is about 50 µs of Python for each object, in one process. Large objects are bound by the disk and the link.

**Late copies.** A node saw a name in a feed while the writer's copy was still on its way, and fetched it too. A whole node
now waits 3 s and looks again, and a writer sends nothing optional to a node that is 1 s behind. A simulation of nine machines with
full links checks that nothing is fetched.

## Restarts: quicker, but still not level

| seconds until whole | 100,000 objects in 10 epochs | 300,000 in 10 | 30,000 in 1,000 | 300,000 in 10,000 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 11.5 | 12.6 | 4.1 | 14.2 |
| now | 2.5 | 2.5 | 2.9 | 6.5 |

Most of the wait was for the other keepers, which rested up to 5 s between scans. They no longer do while someone is catching up.
A start still costs 0.4 ms for each epoch, or by extrapolation 35 s for a month of unbroken writing. The node serves meanwhile.

Weighed, not built: keeping the catalog and the positions in the others' feeds across a start. An old disk then brings back an
old feed under the same id, and a copy that a spare took just after its positions were saved is never looked for again.
Comparing a checksum for each epoch avoids both, but still looks at every folder.

## A full disk

A collection stores ledgers and parts of the log before it can delete, and a full disk refused them. A full collection may now use half of the
reserve. The permission is a context variable, since the puts are made in six places and through wrappers. The routine
rounds do not have it, or they would use it up before anyone ran `gc`.

On three disks of 1,000 MB, filled to the reserve while other writers kept trying, a forced delete and `gc` left 843 MB free in 15 s.
A test does the same with a folder of six segments.
