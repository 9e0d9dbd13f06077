"""The cluster's map: its machines, and where each object belongs.

`record` is the stored value, `changes` makes each map from the last, and `coverage` says how safe an
object is. `cluster_file` makes the first, and `live` is how a process holds the current one.
`stored` keeps it among the refs. See journal/cluster-map.md.
"""
