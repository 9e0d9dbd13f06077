"""The journal: the refs of a cluster, as a chain of batches that one member in each zone keeps.

    member      the map and its callers, on top of a replica: `table` decides each transaction
    replica     replication and recovery, with the argument for them: `election`, `leadership`, `chain`, `messages`
    files       what a member keeps on its disk
    arbiter     who names a new leader

Only `files` does I/O. `hedgerow.cluster.journal` has the process that runs a member, and its client.
"""
