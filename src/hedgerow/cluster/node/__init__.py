"""`hedgerow node`: the supervisor, which keeps a node's processes running.

- `founding` gives the journal its first files: empty ones for a new cluster, or 0.3.0's refs by way of `migration`.
- `children` starts the processes, and `disk_watch` stops them from using a disk that hangs.
- `protocol` is how supervisors talk, and `operator` is `hedgerow cluster found` and `recover`.
- `folder` and `identity` keep a node to its own data and its own store, and `admission` to its place in the map.
- `map_copies` keeps the map at hand, and `steward` admits machines and gives up dead ones.
- `status` gathers the state of all nodes.

The journal recovers from bad disks by itself, in its own process.
"""
