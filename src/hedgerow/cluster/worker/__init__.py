"""One process of a node: `python -m hedgerow.cluster.worker CLUSTER_FILE NAME ROLE`."""
