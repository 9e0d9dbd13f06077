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

# The second check, of the work after `cfa36bd5`

Another model that had written none of the code did the same for the index's guide, divided shares, handed-over writers, shelves, compaction, and the new filters, subsets and undoing.
No confirmed write was lost, no row or value was wrong, and nothing stopped. Two reported counts were wrong.

## The load

The earlier clients ran beside these. In a folder only these ran, and were killed, paused and cut from power themselves.

| clients | what the record had to show |
| --- | --- |
| A crowd, with cycles of 3 to 10,000 rows into one trunk of 0.4 to 6.8 million | Each write's and merge's counts are the model's for its parent, with rivals and `keep_existing`. No fork is of an old head. |
| A reader of that trunk | Counts, scans and subsets by 13 kinds of filter equal a plain evaluation in NumPy, at that commit. Filters repeat, so earlier answers are used. |
| Seeded jobs, each on its own trunk | After each import, attach, correction, detach, removal by ids or filter, restore and revert: the counts, a scan, two filters in the scan's order, and at times a subset and an older commit. A killed job runs again, with the same op ids and answers. |
| Racers on one trunk, from the second folder on | Attaches, detaches of whole keys, reverts and `remove(where=)`, all at once, give the counts and contents of their order in the log. |
| `gc` and `check`, throughout | Nothing is missing or damaged, and at the end there is no orphan. |

To the earlier faults it adds rolling restarts, and the loss of a share by all three holders: of their whole disks from seven nodes on, and of their index below that.
In runs marked †, 13 thresholds were lowered, so that a small store stores runs, divides shares and subsets, shelves and compacts. The cores were shared with other work.

## Runs

| commit | nodes | crowd | faults and changes | records | verdict |
| --- | --- | --- | --- | --- | --- |
| `192a1aa1` † | A folder | 7 | 14 | 43,553 | Pass |
| `192a1aa1` † | 7 | 16 | 16 | 33,957 | Pass |
| `192a1aa1` † | 5, with TLS | 24 | 13 | 27,243 | Pass |
| `09355998` † | 13, with TLS and a rolling restart | 16 | 8 | 39,779 | Pass |
| `3a5169b0` † | 3 to 4, with replacements | 16 | 9 | 70,914 | Pass |
| `3a5169b0` | 3 | `python -m faults run`, with the audit | 17 | 29,299 | Pass |
| `3a5169b0` † | A folder | 7 | 5 | 8,937 | Fail, by the load's error. It replayed a removal with a malformed filter, and `InvalidInput` was right. |
| `3a5169b0` | 7, with 6.8 million rows and ten lost shares | 32 | 20 | 47,165 | Pass |
| `86013a9f` † | 5, with TLS | 20 | 18 | 32,340 | Pass |
| `86013a9f` † | 7 to 10, with retirements | 16 | 12 | 63,735 | Pass |
| `86013a9f` | 5 | `python -m faults run --only upgrade` | 13 | 65,133 | **Fail:** a dry run's `suppressed` was 163, not 164. See below. |
| `067feaf9` † | 5, with TLS | 16 | 21 | 25,268 | Pass |
| `067feaf9` † | A folder | 7 | 6 | 12,901 | Pass |
| `067feaf9` † | 7 | 16 | 12 | 17,981 | Pass |
| The same, with the fix below | 3 | `python -m faults run`, with the audit | 19 | 36,741 | Pass |

`067feaf9` was frozen for the release. Not listed are a trial of the checker, and three starts whose clusters rightly refused a founding permit that lay in memory.
In the first run at `067feaf9`, 20 wrong records were planted, and all were caught.

Counters showed that each new path ran. In that same run, at least:

| path | times |
| --- | --- |
| A write landed by the plain path | 2,454 |
| A round of puts was timed to leave | 15,786 |
| Packs were put in the background | 145 |
| A front was handed a writer | 423 |
| A guide was filled | 144 |
| A holder answered for a fellow's slots | 352 |
| A search fetched from a stored run | 231 |
| A record was read from a shelf | 1,550 |
| A compacted copy was opened | 61 |
| `check` or `gc` called another front | 132 |
| A subset was found by the index | 22 |
| A part of a divided subset was worked out | 34 |
| Values were erased by whole segments | 19 |
| A filter consulted statistics | 312 |
| A filter used an earlier commit's answer | 58 |

## Findings

- **`suppressed` missed a value that a reverted merge had brought already undone,** if both sides had imported its row. A replay of the record's 276 commits in a folder gives the same 163, by 0.8.0 too, so it needs no fault and is not new.
  Such a merge stores the removal anew, for the other copy of the row, where it has no rival. `known_reverts.undone` took every segment without a rival for first revisions. It now looks at all that the merge brought, which costs their headers, once for each reverted merge. The replay then gives 164. The checker wrote that fix, and its test.
- **`check` counted retired objects as orphans,** with no fault: 20 s after `gc` on an idle cluster. `gc` lets the next round compact the log's last stretch again, and the counted name was the copy that this replaced.
  `635563b1` leaves retired objects out, and the same steps then counted none.
- **`gc()` among rolling restarts answers.** While 13 nodes restarted in turn, calls took 11 to 25 s. None in any run went unanswered.
  But one that meets a fault every 6 s, with power cuts of all among them, ends only after they do: it took 130 s and 132 s, and under 2 s afterwards. The manual says so.
- The longest gap in a cluster's writes was 8 s, after a power cut of all 13. When a share lost all its holders, it was 5.3 s at most. In a folder, a process that was paused for 12 s held up the others for as long.
- In one run a process again restarted because the refs had "gone back in time". No log that was read had a traceback.

## Not judged

- Timings, rates and costs, so nothing of 800 million rows, 4,000 workers or 2,000 merges a minute. The largest stored share was tens of megabytes.
- The drop of cached pages, and syncs on a real disk: every disk was a loop device in memory.
- Restrictions, quotas, `du`, lineage, reviews, the page and Ray. Buckets, declared zones, copies, links, imports of corpora, and stores and clients of earlier releases.
- Tokens, backups, wrong clocks, and damaged or full disks, except as the runs of `faults` drew them.
- `remove(where=)` among racers by a column that changes meanwhile. Filters on types other than integers, floats and text.

# The third check, of the release's last changes

A third model that had written none of the code did the same for the deal of a lost share, the collector's takeover, adaptive rounds, summands, `remove(where=)`, erasing in batches, look-ups by blocks and the new native loops.
No confirmed write was lost, no answer was wrong, and writes resumed by themselves after every fault. One run failed, because `status` on starved cores never showed all 13 nodes well at once.

## The load

The clients of the first check ran, with the same promises, beside these. In a folder these were killed, paused and cut from power themselves.

| clients | what the record had to show |
| --- | --- |
| A crowd, with cycles of 3 to 10,000 rows into one trunk of 0.2 to 1.7 million. Ids have 2 to 90 bytes. | Each write's and merge's counts are the model's, with overlap and rivals. No fork is of an old head. |
| A reader of that trunk | Counts, five filters, scans, `missing`, and look-ups of 1 to 2,000 scattered ids equal the model at that commit. A pin keeps its digest. |
| An eraser, on forks of that trunk | The counts and what is left after a detach of the whole key, a removal by filter, and their reverts. Each fork is then force-deleted beside `gc`. |
| Racers on one trunk | Imports, merges, attaches, detaches and `remove(where=)` give the counts and contents of their order in the log. One filter is on the key that the others change. |
| A writer and a reader of clips of 8 to 258 KB, and a reader of linked clips | Every byte, also while holders are dead. |
| A token with no right to a restricted prefix | It never reads, forks, pins, diffs or merges a commit there, by name or id, through any node. One with the right reads it. |
| A token with a quota | It is refused within 10 s of passing it, and not before. A refused write leaves nothing. |

To the earlier faults it adds clean stops, a leader that is paused for 0.2 s in every 0.28, and a power cut of all that deletes every index. The collector's node was killed, paused, stopped and cut off. From the eighth run on, those faults were aimed at the node of a running full collection.

## Runs

Every run shared its cores, 4 to 12 in all but the last, with other work, at a load average of 47 to 154 on 32 cores. In those marked †, three thresholds of the index were lowered, so that a small store stores runs and deals them.

| commit | nodes | crowd | faults | records | verdict |
| --- | --- | --- | --- | --- | --- |
| `15a17cef` † | A folder | 8 | 3 | 1,847 | No violation. The checker then crashed while it planted wrong records, in a trunk that this load leaves empty. |
| `15a17cef` † | 3 | 32 | 2 | 2,745 | Pass |
| `15a17cef` † | 5 | 48 | 13 | 67,862 | Pass |
| `15a17cef` † | A folder | 8 | 8 | 9,954 | Pass. 22 wrong records were planted, and all were caught. |
| `15a17cef` † | 3 | 32 | 13 | 24,089 | Pass |
| `97f161de` | 5 | 48 | 9 | 9,802 | Pass |
| `97f161de` | A folder | 8 | 11 | 4,513 | Pass |
| `97f161de` † | 3 | 16 | 6 | 7,683 | Pass |
| `97f161de` † | 13 | 32 | 2 | 16,225 | **Fail:** for 200 s `status` never allowed all six failures. The clients' record was right. |
| `97f161de` † | 13 | 32 | 6 | 15,486 | Pass. It has the same seed and limits, and was run to record each `status`. |
| `97f161de` † | 3, with objects in Garage, and two replacements | 16 | 3 | 11,760 | Pass |
| `97f161de` † | 13, on 23 cores | 64 | 9 | 30,246 | Pass. It ended with a power cut of all, after which six came back empty. |

`97f161de` was frozen for the release. Not listed is one start that failed on the checker's own import.
Counters around the functions gave these lower bounds.

| path | five nodes at `15a17cef` | the first four clusters at `97f161de` |
| --- | --- | --- |
| The leader rested for a beat | 10,461 | 3,923 |
| A call left in a round of the beat | 97,205 | 18,184 |
| The index was asked on a beat | 43,386 | 36,827 |
| A write landed by the plain path | 5,451 | 3,444 |
| A share's slots were dealt | 36 | 140 |
| A holder passed a question to another | 254 | 247 |
| The log's tail was read ahead | 86 | 325 |
| A collector found the one whose turn it was silent | 14 | 20 |
| A stopping process gave up its leases | 4 | 8 |
| A starved leader was told to resign | 1 | 34 |
| A second home answered a call | 26 | 102 |
| A range was asked for as summands | 1,877 | 945 |
| Rows were removed by a filter | 74 | 63 |
| A batch of values was erased | 99 | 161 |
| Pages were loaded natively | 11,331 | 12,310 |
| 256 numbers or more were sorted | 118 | 165 |

In the last run the leader rested 3,169 times, 51,549 calls left in rounds, 2,275 writes took the plain path, and slots were dealt 182 times.

## Findings

- **On starved cores, `status` counts well nodes as failed.** A supervisor has 1 s to give its state and 2 s to give its usage, and a node that misses either is a failure. The failed run ended with one such node, which served, led the journal, and answered a direct call just after.
  That run kept only its last `status`. In the next, `status` took 2 s or more whenever it named a supervisor, and named different ones from call to call. So we take it for starvation, as in the first check. Usage lists every connection of the host, which 13 nodes shared here.
  It errs on the safe side, and is not fixed. A late answer about usage alone need not count as a failure.
- **`gc()` seldom ended among faults.** With one every 10 to 30 s, each longer run had a call of 127 to 250 s. So few full collections ran to their end beside forced deletes. Every call was answered, and each last `check` found nothing missing, damaged or orphaned.
  In the failed run a call went on for 180 s after the last fault, and the next took 31 s. A restore of one row took 61 s there, in about 300 calls between nodes of up to 0.6 s each.
- Merges stopped for over 3 s only around a power cut of all, or twice for up to 3.2 s on 13 nodes. After such a cut it was 4 to 6 s at `15a17cef`, and up to 16 s on the more crowded cores of the later runs.
- No node's log that was read had an error or a traceback.

## Not judged

- Timings, rates and costs. No trunk passed 1.7 million rows, so shares were tens of megabytes and the log's tails short. Every disk was a loop device in memory.
- Growing and retiring, declared zones, wrong clocks, damaged or full disks, backups, copies, upgrades, `du`, and links to a bucket.
- The vector routines for processors other than this machine's.
