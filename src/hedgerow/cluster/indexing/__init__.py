"""The index in a cluster: at least a majority of zones each hold a copy, divided among its machines by slot."""

from hedgerow.cluster.indexing.client import ClusterIndex
from hedgerow.cluster.indexing.server import ShardServer

__all__ = ["ClusterIndex", "ShardServer"]
