# Leads on lost data that led to no change

- **A stand-in that loses its disk** does not fetch its copy again. But it stood in for an owner that is away, so its zone counts as failed all the same, and the owner fetches the copy before it is whole (`tests/simulation/test_partial_listings.py`).
  An owner that was only cut off takes a few seconds longer. Having every machine compare its zone's other slots would cost each restart the whole cluster's names.
- **A name that is put again after its deletion is not repaired.** Within one history, only `gc` after `accept-refs` deletes in an epoch that has yet to open. In 24 simulated histories that went back, no deleted name came again.
- **A stale process may delete another's index files.** By reading: those who have a file open keep it, and the others read the log again. No answer depends on it.
- **One proposal's error is every proposal's.** By reading: a batch fails only on a read or a commit, with `Unavailable`, which is saved for nobody and tried again.
- **A backup is refused if a block of its log is damaged, and the store has replaced that block.** By reading: only the block says which op records the backup holds, so nothing can show that the store has them all. The refusal says to keep it, and to use a new folder.
- **A node that runs on, cut off, while the members are restarted with another bucket** keeps writing to the old one when it returns. By reading: a process compares buckets only as it starts. The move is documented as a stop of every node, and `status` names that one.
- By reading: [older metadata](bugs/older_metadata_frees_the_tables_and_blocks_of_the_newer.md) may also free bundles that the newer names. They are caches, so reads fall back on the segments, but `check` might report them as missing until `accept-refs` settles a mix-up.
- **If an op record of an unswept epoch is deleted by hand, `gc` erases a segment that a branch holds**, since the sweep marks from op records alone. A model that tested disks did that with SQL.
  By reading, [the loss of op records in 0.3.0 to 0.5.0](bugs/gc_beside_a_round_forgets_op_ids.md) cannot leave that state. Its step was wrong about what had been archived, but right about its revision and its epoch.
  The round took that revision before it opened that epoch, so a record up to the revision names only objects of earlier epochs. In all three releases, `evict` deleted a step's keys only once `step.epoch - 1 <= swept.epoch`.
  By then the ledgers had those objects, and a sweep that began earlier ends in `Overtaken`. No epoch is swept twice, and a full collection marks from the refs.

## Seen once

- Older journals were put back, and all machines started. A job was run again, force-deleted and collected, and the newer journals were put back. `check` then found one object missing.
  A second model repeated it. The object is the empty first commit of the branch that was deleted by force, which the older metadata knew, and so rightly freed. The lost write itself reads back. With over 512 writes, [a block of the log went too](bugs/older_metadata_after_a_gc_loses_every_pin.md).

## Not tried

Models that tested the operator's tools and the core had these from reading the code.

- A `recover --salvage` that is interrupted after the refs have started begins no new history, and cannot be repeated. Lost writes are then noticed only by their marks.
- `snapshot(at=)` on a backup can change after its next run.
- A fast clock at a forced delete postpones the automatic collection.
- With over 10,000 refs, a plain delete may give a needless `NotMerged`.
