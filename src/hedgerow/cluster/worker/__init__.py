"""A node's workers, and the template from which they are forked: `python -m hedgerow.cluster.worker FILE NAME ROLE`."""
