# One mover

**Problem.** In 0.6.0 an owner fetched copies, and a holder dropped its own once the owner had one. That cannot make a fragment, change k, or tell when a move has ended.
[The internals](../docs/internals/repair.md) say what replaced it. The options below were reasoned, and only the chosen ones built.

## Who does the work

| option | why not, or why |
| --- | --- |
| Each new owner makes its own fragment | At 7+7, fourteen machines read each object. |
| Each holder verifies before it drops its own | Eight holders of a copy would each read fourteen fragments. |
| One machine walks all epochs | Its link is the limit. |
| **Each machine places a share of the slots** | An object is read once, and written once. |

A machine that lacks a fragment still asks for it, since it alone knows when it is whole. But the machine that lists the object makes the fragment, so k times the bytes do not come through one link.

Three things differ from [the plan](coding-plan.md).

- **Drops do not wait for the watermark.** That needs a second pass, and recoding a low k has no watermark at all. The price is that "absent" takes two rounds with the same answers.
- **Reading back sends hashes.** The mover decodes from the parity in its memory, and each owner hashes what it reads from its own file. Fetching the fragments would send five times an object's size, and not three.
- **No epoch is closed.** A fence on each disk, read after each write, covers restores and riding packs too. It must be on disk, since fronts write to their own machine with their own map.

## Wrong guesses

- **A move should end only when every owner has its fragment.** Then `replace` of one of three dead machines never ends. Asking only for coverage among the living would recode everything to a lower k, and back.
  So machines that are away count, where the move does not change their positions, less the number of spares. Our first version forgot to subtract those.
- **A newcomer is like an emptied disk.** It would then not be whole until the move ended. It now runs its keeper before it is in any layout.
- **Wholeness can keep its old rule.** Five of the first 40 storms never ended: machines had restarted beside a dead one and waited for it, and the move waited for them. In 0.6.0 an empty machine took its name.
- **A holder's report shows its notes of deletions.** It does only if it holds nothing of the object. Two storms in about 90 gave the same fragments for ever.
- **Machines that agree on the map's version can prove an absence.** [They cannot](bugs/stale_machines_deny_what_only_newcomers_hold.md).

After these fixes, 245 of 246 storms passed. In the other (`replace`, seed 18), one fragment of garbage held up the move, since the two dead machines might have had the rest.
A third machine had restarted beside them, and nothing tells that from two that are cut off and one old disk. So only an operator's word can end the wait.
To replace or retire a machine that is down is that word, and the map records it. [Silence alone is not](bugs/a_retiring_machine_was_taken_for_empty.md).
Seed 3 of `dead` waited likewise for a machine that was only marked dead. Such an object is now passed, and not called lost: that machine stays in the map, and nothing is dropped.

## Figures

`benchmarks/moves.py`: only the `blobs` and `keeper` roles, with no TLS, on four cores and one disk in all. The machine had a load of 50 to 60, and other tests shared those cores. Each is one run, so trust the CPU more than the time, and neither far.

| seconds, and seconds of CPU | 3 to 9 | refill 1 of 9 | replace 1 of 9 | 9 to 7 |
| --- | --- | --- | --- | --- |
| 150 objects of 4.1 MB, in batches of 16 MiB | 6.6, 17.9 | 2.0, 4.4 | 4.2, 10.7 | 6.5, 17.9 |
| in batches of 4 MiB, with one copy less and a node's allocator settings | 6.9, 15.3 | 2.1, 2.9 | 5.2, 10.8 | 7.8, 16.7 |
| 20,000 objects of 900 bytes, under a profiler | 10.0, 18.9 | 1.8, 1.6 | 5.4, 11.1 | 5.8, 14.4 |

The second row's three changes were not measured apart, and its gain may be noise. We kept them because a small batch holds users up for less time.
The large objects ended at 2.04 times their size, with the worst disk 3.5 to 9.6% off the mean.

On whole local nodes with 410 MB of clips, all five were killed early in a move from three, and one lost its objects. The move ended by itself after the restart.
The objects then took 2.06 times their size, the worst disk was 6% off the mean, `check` found nothing, and every clip was read with two more nodes lost.

**Missed.** A recoding took 25 s of CPU for each GB, so these cores were the limit, and not the disk. Whether a move reaches half of what separate machines' disks and links allow is not measured.

**Missed.** Small objects still cost by their count. In one simulated process, refilling one of three took 52 µs for each, as before, and growing from three to nine took 415.
Most of a refill is Python that reads, hashes and lists single records. Sending runs of a log whole would end that.

A dropped record under 4 KiB frees no block while its neighbours stay. After growing with only such objects, the worst disk was 41% off the mean.
The keeper now gathers those neighbours at the log's end. To write a new log would have needed a lock against every appender and reader.
After 2,500 one-row merges and growing from three nodes to seven, the worst disk was 6% off the mean, and 12% by its objects alone.

**Drops on a healthy cluster.** On 13 nodes of an overloaded machine, keepers placed 693 objects in about 800 cycles. Most were under 2 KB, and on all 13 machines.
One stall makes a put doubt every owner, and its budget for spares was counted in bytes.

## The finer steps, as of 0.9.0

| when | who finds it | what happens |
| --- | --- | --- |
| An owner lacks its fragment | It follows the others' lists of new fragments, and saves its place in each. | A node that lists the object rebuilds the fragment for it, and those of other owners that are catching up. |
| A fragment is damaged | A reader, `check` or the scrub | Its holder rebuilds it, from other damaged ones if no two are damaged at one offset. |
| A spare has a fragment, or k is low | The holder, once all the owners are up | It **places** the object. |
| The map has a new layout | Each machine walks a share of the slots. | It places every object that differs. |

If an owner is away, a spare stands in or k gives way, and nothing is dropped. Such gifts leave a tenth of a disk free. One that lets its holder drop as much may use half the reserve, and so comes last. A refused gift defers only its own object.
An order names a version of the map. A keeper with a newer one ignores it, and one with an older does not confirm its fragment. So two movers cannot undo each other.

After an epoch's last drop, the small records that are left between holes in its log are appended again, read back, and erased. That frees their blocks.

A holder refuses a gift that it has deleted in the last 30 days. An object that is still readable 10 s later was restored, or its holder missed the deletion, and it is moved like any other.

Each machine reports how far it has walked. Any that sees all slots done ends the move. The slowest walk is saved every 30 s, or 5 s after a setback, as the map's watermark, and walks begin again there after any change or crash.

While users put or read, each mover places one batch of 4 MiB at a time, and rests as long after each. Otherwise it places three at once.
Between moves, while writers give its disk 24 MiB a second and 5% is free, a mover places only one batch in 30 s. So `misplaced_copies` may grow until a peak ends.

A move waits for a full disk, and for an object that cannot be read without a silent machine. A walk passes garbage, what no put can have acknowledged, and what only a dead machine could complete. It hands damaged copies on as they are.

A machine is **given up** if an operator replaced or retired it while it was down. Before it leaves, one mover **calls the roll**: it looks for each published object by name. If the others cannot supply one, only `cluster accept-loss` ends the move. The map then notes that loss, until its objects are back or deleted.
`cluster/map/safety.py` decides whether a move may begin.

To become whole, a node must hear from all the other zones, or from all but f − 1 while those are whole. Up to f zones count as empty after 20 s of silence, if they are given up, dead, or **excused** by a minute's silence during a move.
The map first notes that they may have last copies. Nothing is then called absent without their word, until a move takes them back or retires them.

If it cannot rebuild an object that may have been acknowledged, it notes that, and never denies having had it.

During a move it first commits a new version of the map. That voids the orders and the walks that counted on its disk.
