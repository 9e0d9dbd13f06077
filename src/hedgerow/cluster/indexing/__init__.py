"""The index in a cluster. Its slots are divided into shares, and the map gives each share three holders.

in a front    client -> rounds -> holders
in `index`    server -> holding -> hearing, helping, copying, folders
in `keeper`   storing, which puts runs in the `catalog` for `copying`
              archive, which makes one more share, for old op ids
in `home`     balancer, which changes the map by the rules of `map.shares`
"""

from hedgerow.cluster.indexing.client import ClusterIndex
from hedgerow.cluster.indexing.server import ShardServer

__all__ = ["ClusterIndex", "ShardServer"]
