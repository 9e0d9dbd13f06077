# Tying refs, objects and index together

**Problem.** Nothing said which refs a set of objects belonged to. Empty refs founded a new store, whose collector deleted
the old one's objects within a minute. Older refs did the same to the newer objects, and then reused segment numbers, so
the index gave one sample's payload under another's id. `get` copied the id from the request, which hid that.

## Noticing that the refs went back

Only the first and the last option were built. The others were dropped for the reason given.

| option | result |
| --- | --- |
| Compare epochs: an object of an epoch that has not opened | It misses every write of the current epoch, and a folder that scripts write may stay in epoch 1 for ever. Kept for stores with no marks. |
| The store's id beside the objects | It stops the founding, and says nothing of time. |
| Look at unpublished objects | An acknowledged write that the refs forgot looks just like a crashed writer's. |
| A mark before each acknowledgement | Exact. But a stamp took 1.6 to 3.5 ms on a folder, where making a branch takes 1 to 2, and it reaches every node of a cluster. |
| A mark at most once a second (chosen) | It misses only the writes since the last stamp. |

A folder stamps *before* a write, and always before a process's first. So a backup of a stopped folder is always noticed.
Stamping after writes, in the background, would also cover the last second. It was dropped because the folder would then
change under a `cp -r` that starts when the program has gone idle.

## What a mark is

The first plan was a small object in a reserved epoch, which needs no new method of `Objects`. Reading the replicas ended
it. Each replaced mark would add to a log file and to a list of deleted names that never expire. Repair would spread another
store's mark to every node. And one damaged copy of a stale mark could never be read, so it would stop collection for good.
An empty file whose name is all of it cannot be damaged, and is read by one listing. It goes to every node, so each disk says whose it is.

- **A mark follows its record,** and readers list the marks before they read the refs. So a mark that is ahead is never a race.
- **The founding mark comes first.** Two clusters that race for one etcd cannot tell a rival from a process of their own. With the
  mark first, the loser's disks lack the winner's mark. Such a proposal may never win, so nobody else takes notice of one.
- **A count is not enough.** A copy of a store that was written more often has the higher count, and would take the
  original's mark for its own past. So marks carry a nonce, and the refs remember the last 32.
- **Refs that went back start a new history,** or they would overtake the newer mark, and the alarm would end by itself.

Two mistakes came from those rules. A new cluster refused itself at its first start: between the first stamp's record and its mark,
only the proposal was there, and it no longer counted. And review showed that where marks cannot be written, 32 retries
would make the refs forget the last good one. A stamp now first puts back a latest mark that is missing.

## Refuse, or serve and keep

Refusing is the safest, since a write on old refs forks the history. But a salvage or a restore is an operator's wish to go on.
The marks tell the two apart in a folder. A whole backup brings its own mark back, and a lost `-wal` or a stray
`refs.sqlite` does not. So the first serves and the second refuses. A cluster's refs go back only on purpose, so it serves.

While it keeps objects, a store deletes none at all. Sparing only the affected epochs would need to know the last epoch of a
history that is gone. The price is that orphans pile up until someone decides.

Running workers cache the log by number. Finding every such cache would be a list to keep for ever, so a worker
exits when the history changes, and the supervisor starts another.

## The index

The history's id names the index's folder, but that misses an index copied from a twin, and the last second. Anchors
cover both, and know nothing of the layout of runs. An anchor whose segment was collected proves nothing, so only the highest
one that agrees counts. The runs of 0.3.0 have none and may already be wrong, so they are made again once.

Reading the id costs `get` a little. These are medians in ms, from two alternating runs on a folder of 200,000 rows, on a busy machine.

| | before | after |
| --- | --- | --- |
| `get` of 1 id | 0.55, 0.94 | 0.60, 0.99 |
| `get` of 1,000 scattered ids | 3.6, 5.1 | 4.3, 5.7 |
| `check` | 22, 21 | 24, 33 |

`check` samples each segment's claims. Checksums already find damage, any one claim shows a wrong segment, and
probing every claim of a thousand overlapping segments gives a million matches for each id.
Its first version called a right index wrong: archive segments have a producer, but claim as rows do. The simulator caught that.

## Do the new faults bite?

With the anchors believed blindly, 20 s of `another store's index` gave 3 violations. With the check of the disk taken out,
`another store's objects` gave 6 failures. With both in place, two runs of 70 s made 27 of the three new faults, with no violation.

Races to found and stamp a store, with one call in ten lost or late, were clean in 600 seeds of each of three simulations:
one store's processes, two clusters on one set of refs, and two on one bucket. The tests run 40 of each.

## As built

**Marks.** A writer counts a *stamp* in the refs, and then leaves a mark of it among the objects.
The mark names the store, its history and the count, and replaces the one before. So a mark that the refs do not
know was made by another store, or by newer refs. The marks are compared with the refs when a store is opened, at each
stamp, and before each deletion. Refs that have gone back start a new history, so that they never catch up with such a mark.

| | it stamps |
| --- | --- |
| a folder | Before a process's first write, and before any write that comes a second or more after the last stamp. A reader writes nothing. |
| a cluster | When a node starts, and once a second while segments are written. With over 10 nodes, it waits a tenth of a second for each. Each new epoch is stamped too. |

A store that 0.3.0 wrote has no marks. It opens if an object that its refs name is there, and its next write marks it.

**Anchors.** Beside the index's files are a few empty ones, whose names say which object the log had at some number.
If the log has another there, or ends earlier, the index is rebuilt. Files that no anchor covers are made again.
Since 0.6.0, [checkpoints inside each run](bugs/index_keeps_collected_holes_after_store_is_put_back.md) do this, and a cluster [stamps after any change](bugs/lost_merges_and_pins_go_unnoticed.md).

**Checks of the index.** `get` reads each row's id, and never returns a row under another. `check` looks up about 256 claims
of every segment that is held, in each zone's index that answers. Either has a wrong index rebuilt.

## What is noticed, case by case, as of 0.9.0

| what it found | likely cause | what to do |
| --- | --- | --- |
| Empty metadata beside objects | No `refs.sqlite` or `refs.turns/`, or a new cluster with old disks or another's bucket prefix. | It refuses. Put the metadata back, or use empty storage. |
| Metadata beside another store's objects, or none | A wrong `refs.sqlite`, or a change to `[s3]`. | It refuses. Put the file back. |
| One node has another store's disk | A wrong mount. | That node refuses. Mount the right disk. |
| A folder's metadata is older than its objects | An old `refs.sqlite`, or a copy without `refs.sqlite-wal`. | It refuses. |
| A cluster's metadata is older than its objects | `recover --salvage`, or old copies of most members' `journal/`. | It serves, or waits if the machines have changed since. |
| A node "ran a stale store" | It was put back whole from before the cluster grew, and ran alone. | It serves the true store. The stale one's metadata is set aside, and its objects are kept until `accept-refs`. |
| Newer or foreign objects among its own | One folder was copied over another. | It serves. |
| The index is of other data | Any of the above. | Nothing. It is rebuilt. |

- Metadata that lacks only the last second or two of writes may look right. So what was unpublished at a cold start, or when a process opened the folder, is kept for a week, or until `accept-refs`.
  Putting the newer metadata back brings those writes back. If the older was used meanwhile, run `accept-refs` then, and delete again any branch that was force-deleted meanwhile.
  A folder always notices a lost pin, branch, delete or protection. A cluster always notices a lost pin or protection, or whatever alone held a commit named by its id. It notices the rest unless its members' `high-water` files were lost, or went back too.
  A cluster keeps what its first round of collection finds unpublished. Only the week is counted by a clock.

- A store of format 1 is fully guarded only after its next write.
