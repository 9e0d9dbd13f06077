# A node with a new address exits without its map

**Found by** a model that tested the core on real clusters.

**The promise.** One node's `map` can be deleted, and a damaged disk needs no action.

**How it shows.** One of three founders, with no `name`, gets a new address as the manual says. The cluster becomes whole. Delete that node's `map`, and start it again. It exits, and says of its own folder that it "is another cluster's, machine's or release's". That showed in both runs.

**Cause.** `admission.own_entry` can match the entry with the folder's mark only through the saved map. `_Supervisor.run` learns the map from the others, but `Folder.take` then refuses the mark before `identify` is asked. By reading, a damaged `map` does the same.

**Fix.** With no map, a nameless entry takes the id in its mark, unless the file lists that machine elsewhere.

**Test.** `test_a_machine_with_no_name_keeps_its_folder_at_a_new_address`. [The script](scripts/node_with_a_new_address_exits_without_its_map.py) first showed it.
