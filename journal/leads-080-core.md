# What testing the core on real clusters showed

A model read the changes to the journal, the map and the moves, and recorded loads under faults for an hour. Its cores were often starved, so it judged no timing.

## Finds

- [A stale founder's `gc` deletes the true store's objects](bugs/stale_founders_gc_deletes_the_true_stores_objects.md). With the race forced, both intact machines deleted about 2,500 objects, twice. With the fix they deleted none, and three unforced tries passed.
- [Retiring a machine after new addresses stops the cluster](bugs/retiring_a_machine_after_new_addresses_stops_the_cluster.md). With the fix, one `replace` after three new addresses worked.
- [A node with a new address exits without its map](bugs/node_with_a_new_address_exits_without_its_map.md).
- [Pins swamp a node that was paused](bugs/pins_swamp_a_node_that_was_paused.md).

## What held

Fourteen runs on up to nine nodes gave about 160,000 records, with 129 faults and changes of machines. None lost a confirmed write.

| story | runs |
| --- | --- |
| Kills, pauses, cuts, power cuts, and empty, old or full disks, from three, five and nine nodes. | 3 |
| One machine grows to three, or three to seven. The founders are put back, and six times ran a stale store. One run ended early, by a fault of its own. | 4 |
| Changes overlap, and machines are harmed as soon as `status` allows. One run had declared zones. | 3 |
| Machines die for good, the rest lose power, and all is read without them. | 4 |

Two replacements after a restore also ended, with no false alarm.

## Leads

- Two runs failed their verdict, since `log(id=)` listed one more commit than in a quiet repeat. [That was seen before](leads-080-record.md), and is still not traced.
- A stale founder's return restarts every worker. Writes stopped for 14 s in the one run where nothing else was restarted. Beside 10,000 segments the index was once still catching up after a minute, with no loss shown.
- In moves beside faults, `status` often said that disks with ample room "take no more".
- Beside a dead machine that may have last copies, `gc` took 15 to 25 s, against under 7 before the restart.
- By reading, a founder with no `name` that takes another's old address is refused, with no hint.
- By reading, `FolderLock`'s thread could take the lock again just as the supervisor starts anew under another id, and the node would exit.
- Not tried: suspended clocks, `accept-loss`, parked refs, a stale founder beside a bucket, and a stale store that moves data.
