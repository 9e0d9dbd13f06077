# The cluster's version: upgrades one node at a time

**Problem.** An upgrade stopped every node, and the way back was a copy of every disk. One number had to be equal everywhere. Dropping that check would be unsafe: records by position silently lose the fields that their reader lacks, and `Proposal.rests_on_history` is such a field.

## The design

- The map has a **version**, named after the release that brought it. A release serves at its own and the one before. `cluster finalize` raises it by one swap of the map, so no machine can join between the check and the change.
- A node that reads a map of another version stops, whether the map is its saved copy, the journal's or another node's.
- A node may be away or go back just as the version rises, and hear new messages before it reads the map. So every record that nodes send to each other, and every request, refuses unknown fields. Answers to clients stay lenient, as do three stored records and the store's identity, which the format's number guards.
- A file lists every message and stored record. It can be recorded again only while the package's number equals the last version, so nobody has to remember to seal it.

## Options that lost

| option | why not |
| --- | --- |
| The version in each connection's greeting | It covers hand-packed frames too, but trusts the sender to have guarded each field. It also misses connections that outlive `finalize`, and answers. |
| `omit_defaults` on every record | msgspec ignores it for records by position, and cannot encode `UNSET` there. A later field of such a record goes in a subclass instead. |
| The version always in the map | Two tests pin the map's bytes and size. Leaving it out at 0.9.0 changes neither. |
| conda-forge's `prometheus` for `promtool` | It has only the server. Debian's package has both, and is unpacked, since installing it would start a server. |

**What went wrong.** We made records strict by a script. One of them, `_Part`, read only the start of a `LogPart` on purpose. Once the collector had rewritten a part of the log, some 15 s into a run, no member would give its entries, and restarted indexes stood still. Some 700 quick tests passed, and the first long fault run found it. We then looked for other such readers, and compared each strict stored record's fields with those of every earlier release. There was none, and no record has ever lost a field at its end.

## Runs

Five nodes and their clients shared eight cores, on a busy machine.

**From 0.8.0,** by `benchmarks/upgrade.py`, once: 200 million rows with only an id, on a real disk, and 80,000 op ids, of which the journal still held at most 14,192. Clients of the real 0.8.0 ran cycles of 10,000 rows, and replayed the oldest quarter of the cycles.

| | |
| --- | --- |
| Cycles before and after the stop | 1,081 and 3,566 |
| Replayed cycles, each with its first answers | 3,122 |
| Failed calls | 0 |
| `down` and `up` | 7.5 s |
| The longest gaps between cycles | 4.6, 1.4 and 0.6 s |

**To a later release and back,** by `python -m faults run DIR --nodes 5 --only upgrade --no-audit --seed 1`: 12 restarts, four or five of them of the leader, and `finalize`, at 33 cycles a second.

| run | calls | longest gap | outcome |
| --- | --- | --- | --- |
| 100 s, with the bug above | | | Indexes stalled, and it was stopped. |
| 95 s | 44,095 | 0.31 s | Failed twice over. The load ended during the last restart, and `check` counted 7 orphans. |
| 110 s | 53,254 | 0.36 s | Passed. |

The journal on the failed run's disks has exactly 7 `retired/` keys, which the next routine round freed. So a keeper seems to have replaced bundles or stored runs after the last `gc()`, which needs no upgrade.
In that run a `gc()` that began among the restarts had no answer when the load ended, a minute later.

**The token in the metrics.** A front's counts have a longer key, and nothing else on its path changed but one more header. On a busy core, counting a request took 1.48 µs instead of 1.32 to 1.43, and 3.0 in one disturbed run of three. Parsing a head that is not cached took 10.7 µs instead of 7.3.
The main job is level. Three alternate runs on a quiet machine of 32 cores, by `bench --lean --nodes 5 --cores 2 --processes 3 --saturate 500 --seconds 8`, with the strict records too:

| | servers' CPU a cycle, ms | cycles a second |
| --- | --- | --- |
| Before | 23.4, 17.1, 16.5 | 799, 997, 1,017 |
| After | 16.5, 16.4, 16.6 | 1,041, 1,040, 1,001 |
