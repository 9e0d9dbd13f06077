# What the corrections of 0.6.0 cost

The main job's peak, in cycles a second: `hedgerow bench --seconds 10 --check-fraction 0.1`, on 16 cores of a machine whose other 16 were busy.
The two releases ran alternately, three times each, and no answer was wrong.

| store | 0.5.0 | 0.6.0 | of the medians |
| --- | --- | --- | --- |
| a folder, `--saturate 16` | 152, 155, 144 | 126, 134, 122 | 0.83 |
| three local nodes, `--saturate 48 --nodes 3 --cores 3` | 436, 400, 389 | 411, 371, 392 | 0.98, within the noise |

After the later corrections, which put a bar and a look for lost segments on the main path, the same was run on an idle machine of 32 cores. Only the rates of those runs were kept.

| store | 0.5.0 | 0.6.0 | of the medians |
| --- | --- | --- | --- |
| a folder | 133, 142, 121 | 108, 117, 99 | 0.81 |
| three local nodes | 289, 325, 286 | 346, 312, 295 | 1.08, within the noise |

A folder now [syncs twice for each commit](a-folder-without-sqlites-locks.md), which is the likely cause. It was not profiled.
Five local nodes at 33 cycles a second had a merge p99 of 41 ms, in one run of 15 s that compared every cell.
Errands and the stricter look for lost segments showed no cost, in four alternate runs of 8 s on 200,000 rows. The medians before and after were 116 and 115 in a folder, and 332 and 328 on three nodes, with no wrong answer.

The last corrections were timed at `85ac4630`, on an idle machine of 32 cores, with `--seconds 8 --rows 200000 --check-fraction 0.1`. The releases alternated, and no answer was wrong.

| store | 0.5.0 | 0.6.0 | of the medians |
| --- | --- | --- | --- |
| a folder, `--saturate 16` | 121, 125, 130 | 99, 105, 103 | 0.82 |
| five local nodes, `--saturate 24 --nodes 5 --cores 2` | 254, 309, 331 | 287, 289, 334 | 0.94, within the noise |

## More zones

A new cluster of seven or more machines [keeps more copies](bugs/three_machines_of_seven_lose_acknowledged_data.md) than it did. Each release made its default cluster, on one idle machine of 32 cores:
`hedgerow bench --seconds 8 --rows 200000 --check-fraction 0.1 --saturate 24 --nodes N --cores 2`. They ran alternately, three times each, and no answer was wrong.

| nodes | copies | 0.5.0 | 0.6.0 | of the medians | MB stored for a cycle |
| --- | --- | --- | --- | --- | --- |
| 5 | 3 | 260, 366, 358 | 362, 334, 357 | 1.00 | 1.3 |
| 7 | 4 | 330, 375, 381 | 293, 332, 338 | 0.88 | 1.8 |
| 9 | 5 | 340, 386, 380 | 300, 304, 287 | 0.79 | 2.3 |
| 15 | 8 | 321, 354, 372 | 226, 235, 231 | 0.65 | 3.7 |

0.5.0 kept three copies, and stored 1.3 MB, at every size. The nodes share one disk, so the table does not predict separate machines, which were not measured.

## Other costs

- A folder syncs twice for each commit, and peaks about a fifth lower. A rerun of an import reads the stored audio that it names. A backup takes about twice as long.
- Some imports [read the branch's ids](../docs/reference/corpus-formats.md), unless they are given `--id-column`. After a revert, one with that option, or with audio found by name, reads the branch's log.
- Default clusters of 7, 9 and 15 machines store 1.3, 1.7 and 2.7 times as much, and [peak lower](#more-zones).
- After a cold start, collection waits until every machine of a majority of zones answers, and what its first round finds unpublished stays for a week. If a machine was down, so does what refused writes leave in the next two hours.
- Each node syncs a probe every second, and is out while its disk alone stalls for over 3 s.
- A node syncs each object log that has grown, and hashes its unsynced end at a start. `status` tries every link between nodes.
- Merges that each bring a `detach` land one at a time: about 60 a second on one node of four cores, where it was 520.
- A refused call with an op id of its own is sent twice, and leaves an empty key until that op id has an outcome. Only a client of 0.6.0 can use that op id again.
- `snapshot(at=)`, and `log` with a time, write the branch's ref if its head is older than that time, so they wait for a folder's paused writer. A reader that cannot write a folder, or has it on a shared file system, waits up to 2 s instead, and for a paused writer on its own host.
- A listing or plain delete whose records of merges end in a deleted branch reads up to 10,000 refs and 4,096 more commits.
- While neither side has all of a subset's source, a merge into the subset's branch looks each value up there.
- A front that merges asks the index for lost segments every 2 s, and for each commit that is older than that. A fresh process on a folder updates its index before it merges.
- A turn in a shared folder takes about ten more calls to its server, and fetches the refs twice: about 0.3 s for 50 MB on bindfs. The turn after a killed writer's rewrites them, by way of `TMPDIR`. `accept-refs` reads every commit, so give a large store a longer timeout.
- A folder holds up to 8 MiB in `writer/ballast`, so that `gc` has room on a disk that another program has filled.
- Replaced blocks of the log and tables of refs are kept for up to a week: the last 4,096 objects while there is room, and all from before a cold start. `gc`, `accept-refs` and `gc` again free the latter from a full disk.
- After a passing failure, two nodes may run one trunk's queue for 10 s. While most zones' objects are silent, no merge lands. With a wrong address, `gc` and `check` take 75 s to fail.
- A `copy` that builds on no earlier one reads the logs of the pin and of those that were sent.
- Nested Python values take up to 70% longer to convert. A correction of numbers for whole recordings reads the corrected rows.
- Checking that a million ids in a list name the groups of a grouped Series takes 0.5 to 4 s. A first number in a whole recording's row can cost three scans for each such column.
- Polls of `status`, `/health` and `/metrics` add and delete a key in the bucket, and a silent node delays a start by 3 s. Nodes that reach it by different endpoints allow no failure.
- A mix by duration reads ids too, and with no `order` starts about 1.3 s later for each million.
- Under `--replace`, a repeated path's audio may be read twice. A NeMo manifest with an `id` is read up to twice more.
- A NeMo or Lhotse export renames each clip at the end, and keeps its path in memory until then.
- A copied revert reads the history and payloads of each sample with a hidden value.
- Copying a later pin repeats the writes of samples that changed more than once: a key that was computed again takes about 30 s for 240,000 rows. It takes a write for each commit that removed something, and reads the whole log if a column changed its type.
- A late call to a bucket is sent up to five times. After a full collection that frees over 10,000 packs, the next comes sooner.

[Each bug's account](bugs) has its other costs.
