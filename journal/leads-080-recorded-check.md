# Leads from the recorded check of 0.8.0

[Its runs](recorded-check-of-080.md) had saturated cores, which may explain the first three.

- On 15 nodes, two replacements beside six old or emptied disks took 129 and 191 s to become whole. The fault test allows 120.
- Beside power cuts and moves, one `gc` took up to 236 s.
- After damage to one of five nodes, its restart and a `check` took 74 s.
- On a node with no free block, `Disk.missed` raises as it notes a wanted copy, so the whole question fails. A mover's order to drop fails too, since it is first written to a file. Clients saw neither.
- By reading, a collection that deletes while every disk is full notes the deletions nowhere. The keepers may then take them for losses.
- Not tried: declared zones, members without storage, a second change during a move, and a client that knows only a retired founder.
