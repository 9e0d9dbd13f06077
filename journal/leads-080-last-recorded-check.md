# The last recorded check of 0.8.0

A model that had written none of the code repeated [the recorded check](recorded-check-of-080.md), with the same clients and judge, and read the code of the journal, the moves, repair and the collector. It found no new bug.
No confirmed write was lost, and no answer was wrong. Each judge caught all the wrong records that were planted for it: 16 to 19, by the clients that ran.

| commit | nodes | stress on | faults and changes | records | verdict |
| --- | --- | --- | --- | --- | --- |
| `667260e5` | A folder | Three programs at once | 55 | 8,680 | Pass |
| `667260e5` | 1 to 5 | Replacements, and full or hung disks | 12 | 5,826 | Pass |
| `667260e5` | 3, then 9 to 11 | All three founders put back | 13 | 7,910 | Pass |
| `667260e5` | 15 | A power cut of all, with seven disks emptied | 4 | 3,472 | Fail: see the first lead |
| `667260e5` | 2 to 5 | Overlapping changes, which retired every founder | 15 | 4,715 | Pass |
| `667260e5` | 4 to 8 | Those, with declared zones and members without storage | 30 | 8,065 | Pass |
| `667260e5` | 3 to 7 | Those, with TLS, and machines called dead after 18 s | 21 | 9,523 | Pass |
| `071ffeac` | 2 to 6 | Those, with dead machines and old cluster files | 46 | 7,105 | Pass |
| `071ffeac` | 5 to 7 | Those, with new zones, and successors on other hosts | 42 | 6,184 | Pass |
| `071ffeac` | 3 to 4 | Data deleted under running nodes | 22 | 2,883 | Pass |
| `e7cc5ed0` | 15 to 16 | Power cuts of all, with up to seven old or empty disks, also in moves | 18 | 3,807 | Pass |
| `39c0c812` | 3 | Data deleted under running nodes, cuts and power cuts | 30 | 6,261 | Pass |
| `39c0c812` | 3, then 5 to 6 | Clocks, damage, and every index deleted | 20 | 10,186 | Pass |
| `7ce3913b` | 1, then 5 | The only founder put back, also in power cuts of all | 20 | 9,601 | Pass |
| `7ce3913b` | A folder | Three programs at once | 38 | 6,816 | Pass |
| `730f3b84` | 3 | Data deleted under running nodes | 14 | 3,501 | Pass |

Where changes overlapped, none waited for the last to end, and machines or whole zones were harmed as soon as `status` allowed. Those runs, and the second on 15 nodes, had fewer kinds of client: no backups, tokens or slow scans.

## Leads

- In the failed run, every node logged that it was whole within a minute, and the final `check` was clean. But for 240 s `status` allowed no failure, and at the end it showed nine supervisors as stopped. Their figures of use had not come within 2 s. Each such question reads the machine's whole list of processes, two callers asked again after 0.5 and 2 s, and 15 nodes shared six saturated cores. With eight cores, a lighter load and a question every 3 s, the same fault took 28 s, and 76 s in a move. The first setting was not repeated.
- Beside faults, one `gc` took up to 346 s, and one `check` up to 176 s.
- By reading, a front restarts once if it first reads a member whose wall clock is over 1 s from the others', and too few others answer.
- By reading, deleting only `lock` under a running node stops it until a restart, if any program has opened that file.
- Some keepers started their repair again for "a new history", with no restore. By reading, that happens if a disk notes a deletion before its first history, as a new one may. It costs a new catalog.
- A node whose `objects/` has just gone logs a traceback when it is asked for its status.

Not judged: timings, how soon garbage goes, buckets, parked refs, new addresses, suspended machines, and objects that must be pieced together.

## After the last fixes of the cluster

Another model that had written none of the code repeated the check at `5d43786d`, with new seeds. No confirmed write was lost, and no answer was wrong. Each judge caught all its 16 to 19 planted records, and each final `check` found nothing missing or damaged. One run of eight failed.

| seed | nodes | stress on | faults and changes | records | verdict |
| --- | --- | --- | --- | --- | --- |
| 601 | A folder | Three programs at once, power cuts and a full disk | 42 | 8,584 | Pass |
| 603 | 3 to 4 | Data deleted under running nodes, and power cuts of all | 30 | 7,359 | Fail: not whole in 90 s |
| 604 | 3 to 4 | Those, with old disks, and a restart when `status` asks | 28 | 6,261 | Pass, with three such restarts |
| 607 | 1, then 3 to 4 | Clocks, replacements, and the only founder put back | 22 | 11,922 | Pass |
| 605 | 3, then 5 to 6 | Clocks, damage, full disks, and old disks in power cuts of all | 22 | 10,501 | Pass |
| 606 | 4 to 6 | Overlapping changes, dead machines, and deleted data | 27 | 5,286 | Pass |
| 609 | 3, then 9 to 10 | Founders put back, old and empty disks, and a clock | 16 | 8,070 | Pass |
| 615 | 15 to 16 | A power cut of all with six disks emptied, in a replacement, and seven wrong clocks | 15 | 4,141 | Pass |

**The failure** is the cost of [the last fix of moved folders](bugs/move_that_leaves_out_the_lock_passes_for_a_deletion.md), and is among the README's known issues. One running node had its folder emptied, and became whole again. 18 s later a second lost its folder, and waited for a restart, which that driver never gives. The other three served on, with no failure to spare and 3,066 short of copies. Seeds 604 and 606 had a driver that restarts a node when it asks, so they are less strict there, and do not undo this verdict. In 604 only a second node's deletion needed a restart. In 606 none did.

- That node's reason reads "moved while in use, or deleted when it may have been copied", which does not name the other node's deletion. While it waited, its journal's process failed and started again about 20 times.
- A front once logged "Task exception was never retrieved" from `Cache.load`, when it could reach no leader.

The runs on 9 and 15 nodes had a light load, and those with seeds 603, 604, 606 and 615 had fewer kinds of client. None had a bucket, TLS or declared zones.
