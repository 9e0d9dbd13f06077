# Idle refs are parked in sorted tables

**Problem.** A branch that nobody deletes kept two keys in etcd for ever. With jobs that never delete, etcd held
87,798 refs and 87,182 marks after 495 s, and was still growing.

**A flag before the table.** A delete cannot tell from the tables whether it needs a tombstone, since a collector may
be about to publish one that has the name. So the collector first flags the ref, under the revision that guards the
delete. The same write folds the mark into the ref. Always leaving a tombstone would have cost every ordinary store.

**The tables hang from `epoch`, not from a root key.** Every operation reads that key already. A root lists all its
objects in one value, which would grow with the refs. A table is a tree whose objects share an epoch, so a sweep walks
only the new ones.

**Fingerprints.** Each new branch looks for its name in every table. In a table of 500,000 refs (994 objects, 83 bytes a
ref, 1.6 s of CPU to write), 10,000 absent names took 155 object reads and 12 µs each. A present one took 0.45 ms.

**What failed**, on three nodes of a very busy machine, with `refs_level_off.py FOLDER 250 SECONDS keep`:

- A small store was counted in every tenth round. Rounds slow down under load, and nothing had been parked at 87,798
  refs. It now goes by time.
- Parking ran inside the round. Rounds grew longer, op records rose from about 50,000 to 198,590, and etcd did not level
  off: 138,466 of 149,265 refs were still there after 665 s. All were listed, in 20 s. Parking now runs beside the
  rounds. On a quieter machine the same run then levelled off at 69,000 to 73,000 refs and 27 to 32 MB.

**Levelling off**, at 100 jobs a second, with the threshold lowered to 5,000 and parking still inside the round:

| seconds | 201 | 222 | 244 | 266 | 287 | 308 | 331 | 352 | 374 | 395 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| refs in etcd | 19,633 | 13,082 | 11,611 | 13,812 | 13,728 | 12,941 | 15,130 | 14,217 | 13,450 | 11,412 |
| MB | 9.4 | 7.0 | 6.2 | 8.8 | 7.9 | 6.8 | 7.0 | 8.5 | 7.4 | 5.3 |

**Planted bugs.** The simulation catches each of: no tombstone, a flag lost by the queue or by making a name again, a
mark left behind, an unguarded or early eviction, a thaw without its fence, and an unguarded publication. Three of them
needed sharper tests first.

## As built

Beyond 50,000 branches and pins, those that changed longest ago, and at least a minute ago, move to
sorted tables. Every call answers as before. A ref takes three rounds to get there:

1. It is **flagged**, and takes in the mark of its merges. From then on, deleting it leaves a tombstone.
2. Flagged refs and tombstones go into a new table, which is published with a new epoch. It takes in the newest
   tables until the next is over twice as large, so their number is logarithmic.
3. Once the earlier epochs have closed, each key is deleted if it has not changed. So an operation that found a name
   free cannot land after a rival has taken it and been parked.

A read that finds no key looks in the tables of the epoch that it read. An operation that names a parked ref first
puts it back, which costs one more transaction. Listings, `gc` and `check` merge the tables with the ref store.

In a store that has parked nothing, operations make no more calls to storage, and a listing makes one for each page.
Below 25,000 refs the collector only counts them, about every two minutes.
