# Leads from testing the late fixes of storage and clusters in 0.8.0

A model tested them for half an hour, on the real programs.

## Found

- [A reader of a nearly full folder misses saved writes](bugs/reader_of_a_nearly_full_folder_misses_saved_writes.md).
- [A refused write to a full folder stops the program's reads](bugs/refused_write_to_a_full_folder_stops_the_programs_reads.md).
- [Nodes exit if one's new address was another's](bugs/nodes_exit_if_a_new_address_was_another_nodes.md).
- [New branches spend the room that frees a full folder](bugs/new_branches_spend_the_room_that_frees_a_full_folder.md).

## Held

- Six runs on a folder with kills and pauses, some with a filling disk, three views or programs of 0.7.0: 1,592 writes and 1,685 reads, none lost or stale.
- Two clusters upgraded from 0.7.0, under merges and `gc`. One had ten rounds of pauses, cold starts, old journals, emptied disks and a replacement. The other added and retired machines. All 2,096 rows were right, and none of 3,075 reads was stale.
- All three holders of a share of the index were killed among seven nodes, with one spare damaged. A second import of 510,000 rows added none, and took 9 s.
- A token's reads took 0.36 s at most beside a paused or dead member.
- Two stored errands of 8 MiB landed once each, with the right values.

## Seen, and not followed up

- Those two errands left four objects of 8 MiB, which `gc` spared for a week, with other unpublished work.
- A reader with no right to write cannot open a folder if its temporary folder is full. Nor can it on 0.7.0.

## Not tried

- Power cuts while the WAL is lent, and quotas.
- A stale store's deletions, and `high-water` when most journals go back.
- Large guests at a gate, trials on other nodes, suspended machines and a file server with a wrong clock.
