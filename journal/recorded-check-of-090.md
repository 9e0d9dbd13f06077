# The recorded check of 0.9.0

A model that had written none of the code recorded what clients sent and got while real nodes failed, and judged that against a model of the promises.
No confirmed write was lost, and no answer was wrong. One kind of partition stopped all writes for 34 s.

## The promises

They come from the brief and [the manual](../docs/reference/promises.md).

| promise | what the record had to show |
| --- | --- |
| An acknowledged operation survives any minority, and any partition | Each is in its trunk's log once, and the log has nothing else. |
| An op id gets its first answer, and is applied once | Twins, late replays and `result` agree, also once the record is archived. |
| No row is duplicated, and no key dropped | Each write's `added` and `unchanged` are the model's for its parent, and so are each merge's counts. Scans have the model's rows, distinct ids and checksum. |
| Rivals are refused, never mixed | No write or merge passes over a rival, and each `Conflict` names one. |
| One value for a key after `enrich`, with overlap | Two workers with a random function leave nothing missing, and no value changes. `stale` is exact. |
| Refs are linearizable | No fork, pin or read sees an outdated head. One order explains the calls on each contested name. |
| A pin reads the same for ever | It has the model's contents, and the same digest, when it is made and after later faults. |
| What was undone stays undone | Contents and diffs after each removal, detach, restore and revert. |
| Nothing reachable is collected | `gc` runs throughout. Audio has its bytes, and the last `check` finds nothing missing or damaged. |

## The load

It is that of [the last check](recorded-check-of-080.md), with a crowd of workers that run cycles of 3 to 100 rows into one trunk of 0.1 to 1.4 million.
They import new rows, overlap with old ones and with each other, rerun, and attach equal or rival values. So a wrong "absent" from the index shows as a wrong count at once.

Nodes and single roles were killed and paused, links cut both ways or one, and power cut to a minority or to all. Disks came back old or empty, and every index was deleted.
Most faults were aimed at the leader or at a share's holders. On seven nodes, all three holders of a share came back empty, with and without a power cut of all.

## Runs

Most had six cores that other work saturated. In those marked †, five thresholds were lowered, so that a small crowd switched on the beats, the archive and the storing of runs.

| commit | nodes | crowd | faults and changes | records | verdict |
| --- | --- | --- | --- | --- | --- |
| `f89e1d7a` | 3 | None | 3 | 3,338 | Fail: `status` showed no node up for 100 s. See below. |
| `f89e1d7a` † | 3 | 16 | 11 | 4,419 | Fail, by the load's error. It replayed an op id with other data, and `OpIdReused` was right. |
| `f51dab36` † | 5 | 16 | 4 | 14,462 | Pass |
| `f51dab36` † | 7 | 24 | 6 | 41,313 | Pass |
| `a3750685` | 7 | 160 | 10 | 47,262 | Pass |
| `a3750685` | 5, with replacements | 200 | 11 | 96,519 | Pass |
| `a3750685` | 3 | `python -m faults run`, with the audit | 17 | 10,832 | Pass |
| `a3750685` | 5 | The same | 1 | 7,759 | Pass |
| `d80ceb94` † | 7 | 32 | 9 | 30,870 | Pass |
| `d80ceb94` | 7, with cuts of 25 s | 64 | 4 | 12,126 | Pass |
| `d80ceb94` † | 3 to 5, with replacements | 32 | 11 | 17,490 | Pass |
| `d80ceb94` | 7, with a cut of 60 s | 16 | 1 | 5,010 | Pass |
| `d80ceb94` | 5 | 128 | 11 | 42,260 | Pass |

`d80ceb94` has the last fixes. Two further starts are not listed: a trial of the checker, and one whose cluster rightly refused a founding permit that lay in memory.
Wrong records were planted in three runs, and all were caught: 14 in the first, and 19 in the third and the eleventh.

In the first run the supervisors' answers did not reach `status` in time, from the moment that the machine's load average rose towards 250. Writes went on, and the record was otherwise right.
We take it for starvation: the two runs with eight cores of their own became whole after every fault. So the other runs of this checker waited only for whole objects and serving members between faults.

## The new paths ran

Counters around their functions gave these lower bounds.

| path | seven nodes at `a3750685`, no threshold lowered | all runs at `d80ceb94` |
| --- | --- | --- |
| The leader rested for a beat | 3,990 | 20,718 |
| A list had several calls | 29,381 | 62,834 |
| A call to a holder had several puts | 17,711 | 28,161 |
| The index was asked on a beat | 25,481 | 75,698 |
| A standby kept claims unhashed | 2,985 | 8,671 |
| A stored run was searched before it was copied | 131 | 608 |
| An op id was found in the archive | 1,031 | 3,914 |
| A write landed by the plain path | 4,008 | 9,342 |
| A client sent its columns as pages | 18,091 | 44,608 |
| Audio was read from its holders | 81 | 375 |

## Findings

None is fixed.

- **If all holders of a share can be called but cannot call out, all writes wait about 30 s.** The gap was 23 s in a cut of 25, and 34 s in one of 60. The warden still hears them, so only `_STUCK_ROUNDS` moves the share, a rule that 0.8.0 has too. When they could not be called, the gap was 6 s.
  The holders know that they cannot reach the leader, and could tell the warden.
- **A reset during a TLS handshake logs `--- Logging error ---` and a traceback.** aiofastnet passes the class `ConnectionResetError` for an instance, and `json_logs` cannot format that. It came three times, and did no other harm.
- **A journal that must replace its damaged files on a full disk exits with a traceback,** from `NoRoom` in `_replace_all`. Its supervisor restarted it, and it caught up once there was room.
- After the cut of 60 s, the cut nodes' processes restarted, saying that the refs had "gone back in time or been replaced". They had not. Probably `Identity.continues` cannot tell after so long, which is safe, but the message misleads.
- On saturated cores two calls of `gc` took up to 167 s with no fault, and one took 245 s among faults.

The logs had no other traceback. After a power cut of all, the gap in writes was 5 to 14 s. Once it was 47 s, when a node took 25 s to start its journal, during a stall of the machine's disk.

## Not judged

- Timings, rates and costs. No run had more than seven nodes, two shares or 1.5 million rows, so stored runs were small.
- Whether garbage goes, except in the two runs of `faults`. One last `check` counted two orphans after a single `gc`, which we did not follow up.
- Retiring machines, folders, buckets, declared zones, wrong clocks, upgrades, copies, links and imports of corpora.
- Tokens, backups, and damaged or full disks, except in those two runs, which had no crowd and were not repeated at `d80ceb94`.
- The expiry of a read plan's grants, and `enrich` workers that are killed. Overlap was on, but had no counter.
