"""The cluster's own object store: copies or fragments in different zones, enough to outlast any minority.

`store` puts through `writing`, where a name's `placement` gives its owners. It gets through
`reading`: a `search` decides whom to ask, `asking` calls them, and an `inquiry` asks everyone.
`handlers` serves a node's `disk`, through its `holder`. `repair` makes each disk as the map wants it.
"""

from hedgerow.cluster.replicas.handlers import blob_handlers
from hedgerow.cluster.replicas.messages import NodeStatus, storage_status, whole_nodes
from hedgerow.cluster.replicas.repair.keeper import keep
from hedgerow.cluster.replicas.store import open_objects

__all__ = ["NodeStatus", "blob_handlers", "keep", "open_objects", "storage_status", "whole_nodes"]
