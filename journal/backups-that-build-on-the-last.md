# A backup joins its small objects, and builds on the last run across collections

**Problem.** After any full collection, a run read every op record and pack. Each run also called `stat` on over two files for each merge.

**What may be skipped.** We first meant to prove that the store descends from the backup's instant, by a list of its collections. That needs a new record, and says nothing of what to delete.
The difference of the two cuts does both. It gives the packs that are newly gone, and the entries that are newly erased. If a gone pack has come back, or an old entry was erased with no such pack to explain it, the run follows everything, as before.
A run that needed a second pass used to make the next follow everything too. It now deletes what only its earlier passes wanted.

**What was given up.** After a collection, a run used to prove again that every ref's history is there. It now does so only for the new commits. A collector that wrongly recorded an old ancestor as gone would be copied faithfully, unless the run has `--verify`.

| where small objects go | why not |
| --- | --- |
| A node's logs | A folder and two files for each epoch, which gains nothing in a quiet store. Their readers also write. |
| Joined files that a restore in place takes apart | That restore would need time and room. |
| **Joined files that every folder can read** | Kept, and the only one built. One spans many epochs. A deletion punches a hole, so it needs no room. |

Each joined file is synced by itself. That ends the unsynced writes of [the earlier design](backups-of-small-objects.md), and their reading back.
The price is that one lost file now takes up to 16,384 objects, and a bad sector in its list 128.

**Figures,** taken with those of [the collection](counting-links.md). The two changes were not timed apart, but only joining bears on the first run.

| | 5,000 merges | 100,000 |
| --- | --- | --- |
| Files, 0.6.0; now | 11,060; 5 | 219,104; 28 |
| First run, seconds | 6.8; 2.3 | 106; 23 |
| After 100 jobs and a collection, 0.6.0 | 1.07, 1.28, 1.56 | 11.4, 11.5, 10.3 |
| The same, now | 0.51, 0.54, 0.52 | 0.12, 0.09, 0.09 |

The younger store is probably slower because its op records had yet to leave the metadata store.

**What still grows.** A cut has a key for each 512 segments, and each run calls `stat` on every file, parts of audio too. A first run, or one after a stopped run, holds every name in memory.

## Beside the collector, as of 0.9.0

It also follows the packs from the refs, so a lost op record loses no commit, and it replaces an earlier backup only if the store has all of that one's op records.
A later run looks only at the difference. It deletes newly gone packs, and newly erased segments if those packs or a sweep explain them. Any other difference has it follow everything again.
If a full collection is deciding, the backup spares the condemned packs that others reach, and records the rest as gone.
The collector does all else meanwhile, so the metadata does not grow. A hold lapses like a lease, and a full collection then frees what it kept. A backup that cannot keep a hold fails after 20 passes.
It also starts a new **incarnation** of the store, as a new history does, and a process can change only the one that it opened.
