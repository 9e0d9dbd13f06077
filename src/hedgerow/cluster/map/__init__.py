"""The cluster's map: its machines, and where each object belongs. Nothing here does I/O.

`record` is the stored value, `changes` makes each map from the last, with new `rows`, and `coverage` says how safe an
object is. `replicas.first_map` makes the first. See journal/cluster-map.md.
"""
