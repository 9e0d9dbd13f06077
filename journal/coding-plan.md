# What remains for the map, the mover and coded objects

The [codec](erasure-codec.md), the [fragments](fragments.md) and the [map](cluster-map.md) existed before anything called them. This was the plan, from reading the code. [Coded objects](coded-objects.md) says what became of tracks 3 and 4. Its six tracks have no file in common. Paths start from `src/hedgerow/`.

| track | its files | what changes |
| --- | --- | --- |
| 1. Voters | `metadata/`, `cluster/journal/` | Seats are by zone today, and become by id. Learners, and `with_voters`, only after the leader's opening batch commits. `Machines` and `journal/client.py` follow the map. Each batch goes promptly to a majority only. Extend the exhaustive models first. |
| 2. The live map | `cluster/map/`, `settings/`, `node/`, `worker/`, `calls/`, `front/`, `home/`, `local.py`, `cli/`, the client's list of nodes | Ids in folders; the key `map`, and a copy on each disk for cold starts; `first_map` at founding, with `config.parse` saying whether zones were declared. About 30 modules read `cluster.nodes`, `zones()` or `members()` once. The commands, `marked` after a delay, `status.spare_failures` and `Cluster.survives`. Delete `node/changes.py` and `node/arrival.py`. |
| 3. Holders | `storage/object_logs/`, `storage/folder.py`, `storage/cold.py`; in `cluster/replicas/`: `disk`, `handlers`, `messages`, `catalog`, `catalog_file`, `names`, `losses` | Keep fragments by name, k and number: `LoggedObjects.start_put`, `get`, `read_many`, `holding`, `delete`. `Disk.take` refuses an older `since`. `Disk.inspect`, `verify`, `glance` and `explain_miss` give a `Report`. A read with a wrong cut gets the header. Earlier releases must refuse such a folder. |
| 4. Puts and reads | In `cluster/replicas/`: `writing`, `reading`, `store`, `load`, `stragglers`, `placement`, `first_map`; `storage/naming.py`, `engine/data/apart.py`, `engine/data/pages.py` | `_Put._top_up` and `_note`, and `Writer._confirm`, end on `coverage`. `Reader.get`, `get_many`, `_search` and `_conditions` read stretches, and decode around a slow machine within a budget. `ReplicatedObjects.verify_copies`, `are_enough`, `_union`, `is_cut_off` and `place`. `Load.choose` makes a slow machine the spare. |
| 5. Keeper and mover | In `cluster/replicas/`: `keeper`, `following`, `fetching`, `feed`, `survey`, and a new `mover` | `Keeper._mend_copy`, `_scrub_epoch`, `_review_losses` and `Fetcher._copy` rebuild and verify fragments. `_hand_over` and `_taken` become the mover. `Follower._is_caught_up`, `_fetch_spares` and `_scarce` decide wholeness. Build it at k = 1 first. |
| 6. Callers and the index | `storage/copies.py`, `storage/securing.py`, `collect/`, `backup/`, `engine/writing/`, `engine/data/segment_log.py`, `cluster/indexing/` | The callers below. `indexing/protocol.py`'s `shares` and `parts` follow `Map.index`, with three copies, and a lost one made again. |

Agree three things first, since the others wait for them: how a process gets the current map (2), the messages (3), and what `Copies` becomes (6).
Then land the map and the mover at k = 1, coded parts, coded segments, and last the making good of dead machines. Tracks 3 to 5 share `tests/simulation/test_replicas.py`, so give it one owner. The mover drops nothing until that catches a planted early drop.

## Callers that would take a fragment for a copy

Each reads `Copies.good` as "it can be read", or counts its holders. Give `Copies` a `Coverage` and remove `good`, `are_lost` and `are_enough`, so that mypy finds them all.

| caller | what would go wrong |
| --- | --- |
| `securing.secure`, for `parts.find`, `mending.lost`, `healing.vouch_for_rows` and `_rebuild_named` | An import would reuse audio of which one fragment is left, and never send it. |
| `backup/filling.py`: `lacking` | A restore would skip an object that does not decode. |
| `collect/mark.py`: `is_lost`; `segment_log.py`: `is_lost` | A lost object would never count as lost, and the collector and the index would wait for it. |
| `collect/check.py`: `_verify`, `_prove_absent`, `_describe` | `check` would pass a lost object. |
| `Keeper._taken`, `_safe_with`, `_review_losses`; `Writer._inspect` | "good" must mean the right k and number. |

`backup/checked.py` asks only about a folder, which keeps whole objects.

## Not settled

- **A machine may hold several fragments of one object** during a move. A log's records, the catalog and the feeds know only names. The magic of a record and the suffix of a file could say that it is a fragment.
- **`Local.place` and `Disk.objects.get_cached`** promise the object's bytes at an offset. They must give nothing for a fragment, or only its own stretch. Scans then lose their local reads.
- **`healing._patched`** reads a damaged part with no check, and lays the import's chunks over it. It will need the pieces that are left of an object that does not decode.
- **A put that lowers k starts again.** Fragments of its first k do not count.
- **Today a zone's other machine stands in** for a failed owner. `coverage` counts that, but `Layout` names none: rank the zone's others as `Placement.stand_ins` does.
- **A segment's entry gives its size only to within the two bytes** that `naming.named` may add. A reader's guess of the cut will now and then be wrong, as for a part.
- **Each step of the watermark would store the whole map,** 124 kB a layout on 15 machines. Keep each layout under a key of its own, by `since`, or step rarely. Each step also makes a proof of absence ask again.
- **An object that the collector has half deleted** can look lost. Ask first whether it is published, or noted as deleted.
- **Before a drop,** decode from the new parity and compare with the name. Checksums show only that a fragment is as it was written.
- **Wholeness** must not be declared past an object that does not decode, unless the machine keeps a trace of it (`Report.has_trace`), or it is provably unpublished or deleted. `coverage` rests on that.
- **Restores, riding packs and remade parts** put into old epochs. The mover may advance only once no put for an older layout can land.
- **The map has no field for the protocol in force.** Add one with rolling upgrades. Clients must refuse an older map than they have seen.
