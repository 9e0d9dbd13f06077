"""The cluster's own object store: copies in different zones, acknowledged by a majority of zones.

`store` puts and gets, through `writing` and `reading`. A name's `placement` gives its owners, and writers choose
names by the machines' `load`. `handlers` serves a node's `disk`. The `keeper` lists that disk in a `catalog`,
publishes it as a `feed`, and repairs it by `following` the feeds of the others and `fetching` what it lacks.
"""

from hedgerow.cluster.replicas.handlers import blob_handlers
from hedgerow.cluster.replicas.messages import NodeStatus
from hedgerow.cluster.replicas.repair.keeper import keep
from hedgerow.cluster.replicas.store import open_objects
from hedgerow.cluster.replicas.survey import storage_status, whole_nodes

__all__ = ["NodeStatus", "blob_handlers", "keep", "open_objects", "storage_status", "whole_nodes"]
