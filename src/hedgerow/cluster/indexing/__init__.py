"""The index in a cluster: each zone holds one copy, divided among its machines by slot."""

from hedgerow.cluster.indexing.client import ClusterIndex
from hedgerow.cluster.indexing.server import ShardServer

__all__ = ["ClusterIndex", "ShardServer"]
