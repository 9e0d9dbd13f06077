# Testing the promises from outside

**Problem.** Tests written beside the code share its blind spots. So `faults/` was written from the design, the API
and the docs, and uses only the public interface. Source was read afterwards, to explain disagreements.

## Choices

| question | chosen | why not the other |
| --- | --- | --- |
| Linearizability | Commits name their parents, so a branch's order is known. Each sighting of a head is checked against a window of positions. | A general search is not needed when the order is given. |
| Contents | A model state for every commit, in 127 shared buckets of blocks, with additive checksums. | A dict for each commit is quadratic on a trunk with thousands of commits. Reasoned, not built. |
| Partitions | A namespace for each node, around a router with blackhole rules. | With `cluster up` every node has one address, so a rule cannot tell who sent a packet. That remains as `--loopback`. |
| Disks | tmpfs, which a remount makes full. | It leaves fsync to power cuts on separate machines. |
| Pace | Half the episodes hit recovering nodes again, without waiting. | `cluster start` waits for the node: loopback runs made 16 and 23 faults in 150 s, and isolated ones 26 to 65. |

## Results

36 runs of 120 to 170 s, three at a time, each on the code as then committed: 3 or 5 nodes of one core, 33 cycles a
second offered (22.7 to 33.3 achieved), 500 samples a cycle (2,000 in three runs). The 32-core machine was shared,
with a load average of 50 to 330. Gaps are timed for faults made alone.

```text
fault                         made  timed  median gap  longest
cut from all                    82     13      1.36 s   1.76 s
cut from peers                  69      8      1.40 s   1.47 s
cut inbound                     88     10      1.38 s   1.98 s
cut one link                    81     14      0.29 s   1.02 s
cut outbound                    80     11      1.36 s   2.05 s
empty disk                      73     11      0.69 s   1.28 s
flip etcd                       52     13      0.18 s   1.16 s
flip index                      42     11      0.23 s   0.64 s
flip objects                    41      6      0.17 s   0.22 s
full disk                       83     12      0.29 s   3.46 s
kill                           159     26      0.61 s   1.04 s
kill one process                66     14      0.20 s   1.54 s
lost replies                    62     13      0.20 s   0.30 s
old disk                        78      9      0.61 s   0.90 s
pause                          158     28      1.36 s   1.60 s
pause one process               82      7      0.18 s   1.27 s
restart all                     14     13      4.59 s   7.56 s
restart all, bad disks          16     14      5.03 s   8.97 s
several at once or in a row           209      0.78 s   8.92 s
stop                            70      5      0.23 s   0.26 s
truncate etcd                   45      8      0.39 s   1.59 s
truncate index                  49     10      0.20 s   0.32 s
truncate objects                38     14      0.23 s   0.78 s
1528 faults, aimed at {'any': 1295, 'leader': 121, 'home': 112}; 1714506 calls
0 failures; gaps over 3.0 s with one node down: ['full disk']
```

- **The 3.46 s gap was two failures of three.** Bits had been flipped in one member's database in the episode before.
  Nothing had read them, so the status said whole. Another node's disk then filled, and the damaged member died on
  the flipped page. A cold start brought the refs back, and lost nothing. The test is unchanged, so this can recur.
- **Colliding merges can be slow with no fault.** With eight clients on the same cells, a merge took up to 16 s early
  on, and 4 to 7 s in the last runs. From the source, one that compares values starts again whenever a rival lands.
- **`gc()` took up to 146 s** while workers and nodes were being killed, so only a few collections finish in a run.
  Races with the collector rest mostly on `tests/simulation`.

## Where the checker was wrong

Each was corrected in the checker, and the same records were checked again.

| it complained of | the truth |
| --- | --- |
| Merges that a plain union of names would refuse. | The plain union depends on the base; see `superseded-names.md`. The model now drops superseded names. This rule was taken from the store, so it is not independent. |
| `NotMerged` from a branch with no commit of its own. | It was forked from a force-deleted branch, and held that one's unmerged commits. Only that case is now allowed. |
| `result()` giving `AlreadyExists` for a garden. | That was the recorded refusal. It is still compared with the first answer. |
| A head outside its branch's history. | The audit had asked about an earlier life of a reused name. |
| A 5 s gap for a truncated index. | It belonged to the restart that followed. A gap that spans two episodes now counts whole in the one that has most of it, and in part in the other. |

A planted fault also showed a hole: nothing checked that a garden's log held its imports.

## Review of the corrected tests

A model that wrote none of these changes checked each against the promises.

| correction | as strict as the promise needs? |
| --- | --- |
| Superseded names are dropped | **Yes.** A side still wins only by superseding a live name of the other, and a name enters a past only through a `replace` or `prefer` of that value. Dropping a name can turn a conflict into a win only for a side that had overruled the loser. `tests/faults/test_model_loses_nothing.py` now holds the rule to an account without names, over 600 random histories: no value goes unless the winner's history overruled it, and merging an ancestor changes nothing. The plain union fails the second. As designed, a replace of x also beats an equal x that it never saw. |
| `NotMerged` from a fork | **No; tightened.** It was allowed after any delete of the origin, and never demanded. Now the origin's delete must be forced, and a fork that surely holds its unmerged commit must be refused. |
| A refusal from `result()` in a garden | **No; tightened.** It excused every refusal, so a garden's import could get `Conflict` unnoticed. Only a create's `AlreadyExists` passes now. |
| The audit reads a name's last life | **Yes.** Earlier lives are still checked by their own calls and replays. One that came back would show in the list of names, or as a head outside the last life's history. |
| A gap that spans two episodes | **The split is fair, but had a hole; tightened.** Time between episodes, and after the last, counted nowhere. An episode now answers for all the time until the next. A gap that a restart of everything cuts into is still known only up to that moment. |
| `2b7351b` and `ec76067`, the benchmark | **Yes.** Neither touches the audit. Both put a cycle that was sent back into the journal, so its merge is now required in the log, and a merge that was never sent still fails the run. |
| `89d6399`, the peer secret | **No; tightened.** A dead port would have passed, and so did a server changed to take calls with no greeting. It now sends raw calls with no greeting and with four wrong secrets, and one with the right secret. That changed server fails it. |

Each tightened rule of the checker has a test. One more run (three nodes, 100 s, 21 faults, 31,926 calls, 99 `NotMerged`)
passed the tightened checker. The 36 runs above were not checked again.

The tests that changed with the object logs, the packed index and the two witnesses had the same review.

| change | as strict as before? |
| --- | --- |
| `tests/index/test_shard.py` | **Yes.** The same model, damage and limits under new names. The size of a merged run is still exact. |
| `check()` names a damaged copy | **Yes.** A flip replaces a cut, since a cut record is missing and not damaged. Node and object are still both demanded. |
| The damage in `tests/cluster/replicas` | **No; tightened.** A zeroed copy had become a flip, and an emptied file a cut. Both are back, for files and for logs. |
| `tests/cluster/node` on gRPC and `Comparer` | **Yes.** The same requests and assertions. One rig has no workers, so its test now supplies `indexing` as it does `whole`. |
| New kinds change what a seed draws | **No; tightened.** The first six draws of the suite's two seeds lost every old disk and all damage to objects. A third run asks for those by name. |
| Three two-node faults are not held to 3 s | **Yes.** The limit is for one node down, and several faults at once never had it. Every other check applies to them. |
| The load does not wait for a running `gc()` | **Yes.** The audit's two collections come after it, and are now a violation if they overrun. |

**The hang in `test_copies_move_when_machines_change_and_stay_readable`** was the closed listener that `ad75619` fixed.
With three or four runs sharing two cores, and the fix taken out, `[add]` hung in 23 of 44 runs and `[replace]` in 4 of 9.
With it, all four cases passed 150 times, and `[add]` 146 more.

## Separate machines, with power cuts

| run | code | faults | violations | longest gaps |
| --- | --- | --- | --- | --- |
| 1 | `b572fcd` | 49, some cutting off two nodes | 0 | 5.6, 5.4, 2.6 s |
| 2 | `8be2ee1` | 48 | 0 | 1.44 s |
| 3 | `a8c0e92` | 27 | 0 | 1.46 s |

Both long gaps of run 1 followed a pause. The etcd member that woke named its leader at once, which we took for health,
and then served nothing for 4 to 13 s while it caught up. A member now counts as well only if it serves a read. In the
5.6 s gap two other nodes were cut off meanwhile, so there may have been no quorum at all; runs 2 and 3 cut off one node
at a time, and did not repeat that case. All five machines lost power between runs, and started by themselves.

On one machine, the last source (`a8c0e92`) with the tightened checker took 35 faults on three nodes and 49 on five, with
no violation, no error and no gap over 3 s with one node down. The longest gap with several faults in a row was 8.6 s.

Release 0.2.0 had these runs, on two-core machines. None had a violation, or an error with the default timeout.

| code | nodes | faults | longest gap, apart from power cuts of all (6.4 to 8.2 s) |
| --- | --- | --- | --- |
| before `5c9528e` | 5 | 49 | 4.3 s, twice, with three of five out. A rejoin waited for the hash of a silent member. |
| `5c9528e` | 5 | 49 | 1.80 s |
| `ac4bc85` | 5 | 42 | 2.07 s |
| `bfaa2a2` | 5, 5 | 68 | 1.70 s |
| `808cc91` | 3, 5, 3 | 104 | **3.06 s**, then 2.17 s |
| `077a387` | 3, 5 | 70 | 2.85 s, cause not found, then 1.71 s |
| `5838455` | 3 | 22 | 1.74 s |

The 3.06 s came when the trunk's home was cut from its peers. From the record, two delays added up. Most cycles were held at that
node, and the four that were not waited out the election and then another 1.3 s, to learn that the home had gone too. `077a387`
keeps pinging a home for 5 s after each call. We did not hedge merges to a second home, since under a backlog two homes would
compete. The checker had also proposed letting the held calls go; we skipped that as the riskier half, and the next local check failed
on exactly that (below).

## Aimed flips

**Problem.** 52 random flips of etcd's files broke no promise, and yet review said that one bit could. A revision number
is a few bytes of the file, and only that of a key's newest record matters.

`faults/revisions.py` finds records by their shape, so it needs no reader of bbolt's pages. It flips every 20 ms, since a
hot key's newest record is soon another. The pairs of faults first make the damaged member the leader, which is the one
that a rejoining member copies.

| code | fault, on three nodes | result |
| --- | --- | --- |
| `200b950` | `flip mod_revision` | Merges into the trunk stopped at the first flip, and had not resumed three minutes later. Two reads got `NotFound` for acknowledged branches. |
| `200b950` | `flip mod_revision, kill another` | 730 violations: two acknowledged commits overwritten, and 29 heads outside their window. Reads also met missing objects. |
| `e14b9d3`, two witnesses | both flips, 23 times | No violation; longest gap 0.22 s. |
| `e14b9d3` | both flips, and another node killed | The refs stopped, and waited for "2 equal copies". |
| `b9f8893`, a checked rejoin | the same, 16 times | No violation. Gaps of 3 to 7 s, and 14.6 s when two kills fell in a row. |

The records of `200b950` were checked without the audit, which a stalled store does not finish in useful time. Operations
with no answer then add false complaints, so the count of 730 is an upper bound. A commit that two acknowledged ones
both follow is no such artefact.

## The two gaps that were seen once

- **A node wakes while two of five are cut off.** In 15 tries on five nodes, merges resumed at most 2.2 s after the waking.
  Whole gaps were 4.2 to 6.6 s when the cuts came 3 to 4.5 s before it, so the 5.6 s is no more than a lost majority gives.
- **Damage to etcd on one node of three, and a full disk on another.** In 13 tries the median was 3.7 s. Once the damaged
  leader hung rather than exited, and its supervisor took 30 s to give up on it.

## What the longer pauses found

After eight wakings on `200b950`, `gc()` had not returned after 4.5 minutes on an idle, whole cluster. Two fronts took
`collector/full` from each other every 2 s. From the source: one that finds itself overtaken deletes `collector/full-lease`
as it leaves, which is by then its successor's, sees no lease, and takes over at once. The fault test hung on this, so the
audit now gives `gc()` a limit.

## Injuries for any layout

An old disk was made with hard links, which is right only while no file changes: with append-only logs it would not have
been old. Damage went to the newest files, evenly, so a few large logs would have been diluted by their small neighbours, and
flips could fall in holes. With the logs of `5c5f778`, a run of 21 faults had 281 copies restored, and no violation.

## Scattered values, and a leader with no database file

Twelve runs of 300 s on the source of `332ccac` (seeds 9100 to 9111; six of three nodes and six of five, two with
`--loopback`) made 763 faults and 1,641,407 calls, at 33 cycles a second of 1,000 samples. They ran three at a time, at a
load average of 25 to 50 on 32 cores. There was no wrong answer and no error at a client with the default timeout.
**One run stalled.**

| fault | timed | longest gap |
| --- | --- | --- |
| one node or process killed or stopped | 17 | 1.14 s |
| one node or process paused | 12 | 1.54 s |
| one node cut off, in any way | 16 | 2.10 s |
| an empty, old or full disk | 9 | 0.85 s |
| one node damaged | 63 | 1.16 s |
| a node wakes while others are cut off, from the waking | 5 | 2.24 s |
| etcd's leader damaged, and another node killed or full | 17 | 8.13 s |
| several faults at once or in a row, some after a restart of all | 105 | 9.53 s |
| the whole cluster killed and started | 2 | 2.71 s |
| the same with bad disks | 4 | 10.57 s |

**The stall** (seed 9108, three nodes). etcd's files were deleted under one running member, which served on from its open
files, and `status` said whole. Another node then came back with an empty disk. It had not rejoined 5.5 minutes later, and
logged nothing. Merges went on, with no failure to spare. bbolt opens its file again by name to copy it, so a leader whose
`db` is unlinked can fill no new member. The run does not record who led. On five idle nodes, with one member's `db`
unlinked, a killed node rejoined within 3 s under another leader. Under that one it waited four minutes, until 0.5 s after the
lead was moved.

**Bundles were hardly tested.** The cycles' attaches are contiguous, so only the contenders' few thousand values were
bundled, and no large trunk was scanned after a run's first 20 s. The last nine runs had the orchard: 53,089 scattered
attaches, and 2,823 full reads, of which 1,407 overlapped a fault. With every bundle page reversed in the fronts of a
cluster, the checker caught 42 of 44 reads of the orchard, and 47 of 211 of the arenas.

**The fix** (`bfaa2a2`). A supervisor looks twice a second for deleted files that its member holds open. Such a member shows
as suspect, gives up the lead, and rejoins once the others have a quorum without it. On three and on five idle nodes, a member
whose `db` was unlinked voted again 1.4 s after the loss was noticed, and a killed node then rejoined under it within 3.5 s.

| seed | nodes | kinds | faults | longest gap, one node | longest gap, several |
| --- | --- | --- | --- | --- | --- |
| 9108 | 3 | all | 60 | 1.53 s | 6.75 s |
| 9200 | 5 | all | 82 | 1.39 s | 2.64 s |
| 9201 | 3 | `delete etcd`, `truncate etcd`, `empty disk`, `kill`, `pause` | 38 | 1.40 s | 0.80 s |

These runs of 300 s made 415,585 calls, with no violation, no stall and no error at a client with the default timeout. They
say little about the fix: seed 9108 drew no `delete etcd` this time, and the new check fired once, in 9201.

Six more runs were not started, because review found that **the fix can cost a quorum**. `Path.exists()` raises on errors such
as `EACCES`, and that ends the member without asking whether the others need it. With one node of three down, and another's
`member/snap` unreadable for 1.5 s, writes stopped until the first returned. Before the fix they went on. No write was lost.

If two or three members of three lose their files, they serve on and stay suspect, since none may leave.

## The mended fix, and a flood after a waking

Ten runs of 300 s on `808cc91` made 604 faults and 1,431,867 calls, at 33 cycles a second of 1,000 samples, three at a time.
There was no violation, no stall and no error at a client with the default timeout. **Seed 9306 broke the 3 s limit**, so five
more runs that were planned were not started. "Some" kinds are `delete etcd`, `truncate etcd`, `empty disk`, `kill` and `pause`.

| seed | nodes | kinds | faults | longest gap, one node | longest gap, others |
| --- | --- | --- | --- | --- | --- |
| 9300 | 3 | some | 45 | 1.32 s | 1.08 s |
| 9301 | 5 | some | 47 | 1.59 s | 1.36 s |
| 9302 | 5 | all | 53 | 1.37 s | 3.45 s |
| 9303 | 3 | `--loopback` | 49 | 0.99 s | 6.00 s |
| 9304 | 5 | all | 81 | 1.36 s | 2.51 s |
| 9305 | 3 | all | 56 | 1.62 s | 18.08 s |
| 9306 | 5 | all | 65 | 1.39 s | **6.05 s, from a waking** |
| 9307 | 3 | all | 59 | 1.38 s | 7.10 s |
| 9308 | 5 | all | 101 | 0.39 s | 2.28 s |
| 9309 | 3 | all | 48 | 1.37 s | 7.57 s |

In 9305 a node was cut off 2.3 s after a restart of all, while only it and one other voted. The refs waited for its return.
The figures that these replace in the docs came from older source and 500 samples a cycle. They had 1.9 s for a pause, 2.4 s for
a cut, 3.8 s for a restart of all, and 33 s for a damaged member that hung.

**The waking.** etcd's leader was paused for 19 s, and woke just as two others of five were cut off. Heads could be read
throughout, but writes stood still until 5.3 s. Three more runs, with added logging and only this episode, are not counted
above. With pauses of 6 to 18 s and the new leader cut off, 1 of 8 wakings took over 3 s (5.28 s). With 19 s and the new
leader spared, 3 of 7 did (up to 5.64 s). The sleeper was 4,000 to 5,000 entries behind, and its index stood still
for seconds and then jumped. In the third run its etcd meanwhile read 1 GB a second, and 4.6 GB in one waking.
That run had gaps of up to 5.16 s in four wakings.

The likely reason is that it answers every heartbeat that queued up in its sockets, and the leader sends the same batch of
entries for each answer. That was not traced inside etcd. The check for lost files had no part. This may also be the 5.6 s gap
on separate machines, which was put down to a lost majority.

**Review of `808cc91`.** The check fired 11 times in the ten runs, each after a `delete etcd` on that node.
With one node of three down and another's `member/snap` unreadable for 1.5 s, writes now go on. All six
cases of `tests/cluster/node/test_lost_files.py` fail without the check for lost files. The newest also fails with either half of
this commit taken out. No probe lost an acknowledged write. Two errors from the folder still stop a member that is needed:

| error | what happens | a fix that worked in a copy |
| --- | --- | --- |
| `EACCES` from `etcd/` itself | `_log_waits` calls `_status()`, whose `Path.exists()` raises, and the supervisor exits. This is older than the check for lost files. | Read `waiting_for` without `_status()`. |
| `etcd/` is a symlink loop | `Path.resolve()` in `lost_files()` raises `RuntimeError` on Python 3.11, which ends the member. | `os.path.realpath`. |

Each costs one node, so writes stop only if another of three is down too.

## The reset of a flooded member

Four runs of 300 s on `8367d98`, all at once, made 192 faults and 496,657 calls. There was no violation, no stall and no error at
a client with the default timeout. **Two exited with 3**, and **review found that the fix can cost a quorum**, so eight more runs
that were planned were not started. The review's probes shared the machine for about 90 s.

| seed | nodes | kinds | faults | longest gap, one node | from a waking | others | exit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9306 | 5 | all | 74 | 1.42 s | 1.95 s | 2.92 s | 0 |
| 9402 | 3 | wakings | 28 | | **3.97 s** | | 3 |
| 9500 | 5 | wakings | 39 | | 2.39 s | | 0 |
| 9501 | 3 | all | 51 | 1.44 s | **4.07 s** | 3.84 s | 3 |

**Both long gaps came after the load had ended.** An episode may begin too late to finish within the run. In 9402 the last waking
came 4 s after the cycles' time was up, and in 9501 1 s before. Other writes succeeded from 1.6 s and 1.4 s. Only the cycles still
in flight were then left to merge, and some of their calls took 6 to 12 s, ending in two groups 4 s apart. They probably waited at
the node that was cut from its peers, since a call to the refs has a deadline of 4 s. The other 27 wakings took 2.63 s at most.

The reset fired three times, each within 0.3 s of that node's waking from a pause of 9 to 16 s. It did not fire in 9306.

**The quorum.** conda-forge's Pythons 3.11 to 3.13 have no `os.pidfd_open`. `stem_floods` does not catch the `AttributeError`,
which ends the member. With one node of three down, the woken member stopped, and nothing was written in 25 s, until the third
returned. No acknowledged write was lost. A copy that makes the system call through `libc`, and catches every exception, met one
flood on that Python, and writes resumed in 0.27 s.

**The reset also fires with no fault,** on a follower that reads much for another reason. It did so 4 times in 11 writes of 8 MB,
and 13 times while an idle follower sent its 150 MB database three times. Writes of 1 MiB, eight at once, never set it off.
No write failed, and no member lost its vote.

## The mended reset, and calls held by a node that is cut off

Eight runs on `9a7daee`, four at a time, made 434 faults and 1,007,547 calls. There was no violation, no stall and no error at
a client with the default timeout. **Seed 9402 exited with 3.** Each run took 8 to 10 minutes with its check, so four more that were
planned (9605 to 9608) were not started, for lack of time. The review's probes shared the machine for about three minutes.

| seed | nodes | kinds | faults | longest gap, one node | others | exit |
| --- | --- | --- | --- | --- | --- | --- |
| 9306 | 5 | all | 56 | 1.76 s | 3.15 s | 0 |
| 9402 | 3 | wakings, 330 s | 31 | 1.11 s | **4.09 s, from a waking** | 3 |
| 9501 | 3 | all | 56 | 1.86 s | 7.43 s | 0 |
| 9600 | 3 | all | 67 | 1.53 s | 7.07 s | 0 |
| 9601 | 5 | all | 79 | 1.41 s | 5.33 s | 0 |
| 9602 | 3 | all | 46 | 1.48 s | 8.10 s | 0 |
| 9603 | 3 | `--loopback` | 38 | 0.28 s | 4.13 s | 0 |
| 9604 | 5 | all | 61 | 0.78 s | 2.08 s | 0 |

The other 17 wakings took 2.02 s at most. The one of 9402 that had fallen after the load now fell within it, and took 1.54 s.
Seed 9501 reached no waking this time, so it says nothing about its earlier gap.

**The 4.09 s came under full load, 280 s into the run, and is a fault of the store.** It was no flood: other clients wrote from
1.6 s. Node 1 had just been cut off and node 3 was paused, so the cycles' pooled connections probably all went to node 2, which was
then cut from its peers. Such a node keeps sending `100 Continue` while its calls to the refs run to their deadline of 4 s. A call
that waits behind a batch in `BatchingRefs` takes two deadlines. Two of the 32 threads got away after 4 s, and the rest after 8 s.

It needs no waking. With three idle nodes, a lone client's `create_branch` took 8.02, 4.04 and 4.03 s when its node was cut from its
peers. In a copy whose front stops its signs of life once the refs have not answered for 0.6 s, it took 2.05, 1.99 and 1.92 s. That
copy was not tried under load, where slow refs could send clients from node to node. The source does not have this fix.

**The harness change is sound, but its reason was only half of the story.** No limit moved, and each waking that begins has about 8 s
of load after it. But the two gaps that led to it had the same groups of calls 4 s apart, so the end of the load had only exposed the
fault above. The harness sees that fault only when all the cycles wait at one node: it times the gaps between anyone's merges, and
no single call. A run of 35 s or less now makes no waking, even with `--only`, and does not say so.

**Review of `e57e0e6`** found no way for the reset to cost a quorum or an acknowledged write. On conda-forge's Python 3.11, with one
node of three down, five wakings met three floods. Writes resumed within 0.31 s, and none was lost. Writes of 1 MiB and 8 MB, and
three sendings of a 77 MB database, set off no reset. In the eight runs it fired 10 times, each within 1 s of the end of that node's
pause (9) or cut (1). From the code alone: a flood under 10 MB a second is never noticed, 64 MB take over 3 s below 180 Mbit/s, and
after one unexpected error the watch stays off until the member next starts.

## Clients leave a node that is cut off

Four runs on `5838455`, all at once, made 251 faults and 456,254 calls. **All exited with 0:** there was no violation, no stall and no
error at a client with the default timeout. None was repeated, and no limit moved. The test suite and the review's probe shared the
machine for the first three minutes or so, when its load average reached 108 on 32 cores.

| seed | nodes | kinds | faults | longest gap, one node | from a waking | others |
| --- | --- | --- | --- | --- | --- | --- |
| 9402 | 3 | wakings, 330 s | 31 | 1.40 s | 2.60 s | |
| 9700 | 3 | `cut from peers` | 109 | 2.10 s | | 3.67 s |
| 9701 | 5 | all | 65 | 0.72 s | 1.54 s | 3.45 s |
| 9702 | 3 | all | 46 | 1.68 s | | 4.61 s |

**The fix holds for the gaps between merges.** Seed 9402 had given 4.09 s; its 14 wakings now took 2.60 s at most, and the 17 lone
cuts from peers 2.10 s. A seed does not fix the timing, so 9402 alone would prove little.

**Single calls can still take longer,** which the harness does not judge. In 9700, of 47,397 writes and head reads with the default
timeout, 167 took over 3 s and 33 over 4 s. Two of those 33 met only one cut (4.3 and 4.6 s). The longest, 8.3 s, met two cuts of one
node and then one of another. In 9402, calls that were waiting at a waking ended up to 6.0 s after it. These were not traced. A
client's patience grows by 1.5 s with each node that times out, and it avoids a node for 10 s, so it may prefer the one cut next.

**Review of `5838455` and `077a387`** found no way to a wrong answer. They change only when a call is given up and where it goes next,
and a retry keeps its op id. Nor did it find a way to an error with the default timeout within a minority of failures.

Slow refs silence every front at once, so clients resend. With all three members stopped for 1, 2.5 or 3.5 s at a time and running for
0.1 s between, eight threads made 320 `create_branch` calls with no error, and none took over 3.6 s. At 2.5 and 3.5 s each call was sent
about twice. Large uploads under real overload were not tried, so an error there is not ruled out. From the code alone:

- The silence stops the signs for every request at that front, even one that needs no refs, and counts a stall of the front's own loop.
- Only the front's own reads and commits count. A merge that waits at a cut-off node's home, with no other call there, still gets signs.
- A call to a home can now fail at once, if the home had been silent for almost 1.2 s. It fails over, as it would have later.

## A second checker, with other blind spots

Some 3,000 faults had given no wrong answer, so for 0.3.0 a model that read neither the source nor `faults/` wrote new clients and a new
checker from the documents. It was told to favour what the first one does not reach. In 131 faults it found no lost row or changed pin, and:

| finding | cause | what we did |
| --- | --- | --- |
| **A revocation applied twice,** which revoked the next token of that name | Tokens had no op ids. A cut-off node ran its copy after the heal. A late `create` could likewise revive a revoked token. | Each change names the revision that it is for. Op records would have needed a new kind of outcome, which older nodes cannot sweep. |
| A needless `NotMerged` | A forced delete erased the mark of a merge that landed meanwhile. | The delete is guarded by the mark. |
| An `unchanged` attach turns a later conflict into an overwrite | The merge rule: equal values union their names. | The rule stands. Two sentences of the docs were false, and are mended. |
| A branch merged only into one that was then deleted by force can be deleted freely | A mark holds a depth, not who holds it. | Documented. |

A review then looked at every other request without an op id, and found none that a late copy can harm. That checker is not in the
repository: its findings became tests.

## Three rounds of last checks

Each round was run by a model that had not written the code, with both checkers, and each of the first two changed the source.

| source | local faults | on separate machines | wrong answers | found |
| --- | --- | --- | --- | --- |
| `0032530` | 355, and 58 with every batch chained | 73 | none | Merges into one branch stood still for 16 s. |
| `26d716e` | 291 | 31, and 14 with every batch chained | none | A starved merge, in simulation. **Seed 88205 exited with 3.** |
| `e255a96` | 256, and 53 with every batch chained | not run | none | **A stall that needed an operator.** Two more runs exited with 1. |

**The 16 s** fit a reservation. Its length is a multiple of the last try's time, which includes any stall, and it ran its full time if a twin had
landed the op id. A cap would have starved merges that are truly slow. It now ends when the op id has an answer, or when the operation's lease goes.
We reproduced that in simulation, not from the record; the same seed then showed no such stall.
**Our first version of this starved slow merges:** it took 2.5 s without a renewal for death, and renewals come every 2 s. With renewals up to 1.9 s
late, a merge failed after 50 tries. It now waits the 10 s after which a lease lapses.

**Seed 88205 had a gap of 3.21 s** across two cuts. The trunk's home was reconnected and answered pings at once, so every front sent its merges back.
They waited there for 1.2 s, while other operations went on, and then another node was cut off. The home's own connections had presumably not recovered.
Fronts now prefer other homes for as long as it was suspect, up to 3 s. A fixed 3 s would make every false suspicion under load split the trunk
between two homes for that long.

Two unit tests failed once each under load, and both were wrong. One's fake log raised on a read past its end. The other stopped at the first decoded bundle,
probably the bundler's own. A checker planted defects in both, and found the new versions at least as strict.

**The third round is not clean.** Seed 88205 now gave 1.93 s, and the slow merge landed at its third try. But:

- **Seed 99303 stalled for good** (three nodes; both restarts, kill, pause, old and empty disk). After a restart of all, nodes 1 and 2 opened. Node 3 had its old
  member removed and discarded its copy, to rejoin. 0.4 s later node 2 was killed and given an old disk. That left one voter's copy and a learner's, and a cold start wants two
  voters. `recover --salvage` brought the refs back in 4 s, with all 6,692 acknowledged operations. The code is as in 0.2.0; no earlier seed had hit the window.
  Only one disk failed, so we count this as a fault of the store. [The fix](replaced/disk-lost-in-a-rejoin.md) has its own page.
- In the second checker's seed 77133, 18 calls by commit id got `Unavailable`. Their commits were held by no ref, and in doubt for 93 s through four restarts of all.
  Each new collection waits out the dead one's lease, and then the dead operations' leases: 23 s in simulation, against 1 s without. [Since fixed](collector-simulation.md#doubts-that-outlive-their-collection).
- Its other failure was the checker's: a random payload looked like MP3, and the export named its column `audio`, as documented.

Writes over 4 s under seed 88205 rose from 37 to 68, in one run each. A reconnected node takes all its peers for recovering, and so prefers itself as the home for 3 s, which may be why.

## What a flaky test was hiding

The orchard's planted fault went uncaught once in CI, after we had already "mended" that test for a race. **Our guess, that the test was wrong again, was wrong.** A read scans twice, the second time inside `digest()`,
and a digest was compared only with other digests of its commit. When a bundle appeared between the two scans of a commit that was read once, the checker accepted a wrong digest: 10 of 86 probes.
It now hashes the scan that it checked. Under load the test had failed 7 times in 96, and then none.

So we ran the suite at a load average near 290, and traced each failure in place of rerunning it. Two were races in tests. Four were the product's:

| symptom | cause | before, and after |
| --- | --- | --- |
| Metrics stuck at 18 of 20 | A front dropped its counts if the home did not answer. They are now resent, and counted once. | |
| A read of the refs never succeeded | The watchdog ended a call to a slow member because another was well. That one had already answered, so the call went back to the slow member, and began its handshake again. | 6 of 6 failed, and 0 of 6 |
| `enrich` gave up with two thirds of the samples good | Looking "elsewhere" picked any waiting batch, and single failed samples soon outnumber the rest. | 27 of about 1,070, and 0 of about 1,200 |
| A hang | A worker was paused while it held the folder coordinator's lock: 7 of about 220 pauses. | |

For the lock we considered a compare-and-swap by numbered links. Once old numbers are deleted, a sleeper can win one again, and it wastes the losers' work. Breaking a plain lock lets the sleeper write old state over new.
So the lock is on the next version's own file. Deleting that ends the turn, and the worst that a sleeper can then do is lose the state, which a run survives. A pause inside SQLite's commit still holds up a folder's writers.

## Two more rounds

| source | local faults | wrong answers, stalls | found |
| --- | --- | --- | --- |
| `3127920` | 432, and 49 by the second checker | none | **`/alive` answered 403,** as it had in 0.2.0. Four promises had no test. |
| `615ab0a`, the released source but for one refactoring of the cold start | 310, and 48 | none | Only what is left, below. |

Seed 99303 met the old stall twice in the first round, and went on by itself. In the second its timing missed the window, so that round is no evidence for the fix; [the soak](replaced/disk-lost-in-a-rejoin.md) is.
Seed 77133 gave no `Unavailable` in either. Neither round ran on separate machines, since our budget for those was spent.

`/alive` went when the client stopped using it, and the docs kept it. No fault run could see that: it took a reader who tried each thing that the docs name. In the same way, a day as a new user found
[five ways for an import to store wrong rows](bad-input.md) with exit status 0, after thousands of faults had found none in the store.

Left, so as not to change the checked source: a query string makes the health paths answer 403; a node that is given an empty log and vanishes before it starts costs one false "put the original disks back" and 3 s; one that
vanishes during the trial costs its 15 s; and `gc()` took up to 157 s under continuous faults, for a cause that we did not establish.

On one machine, seven alternating runs gave the released source a median of 260 cycles a second against 295 for `e255a96`, and an earlier seven gave nearly the same source 297 against 251 for 0.2.0. Ten earlier pairs had given 0.3.0 241 against 252.
The ranges are the same throughout, and so is the CPU a cycle. These medians measure the disk's burst, and show neither a gain nor a loss.
