"""The journal: the refs of a cluster, as a chain of batches that one member in each zone keeps.

A transaction is acknowledged once a majority of members have synced it. Any two majorities share a member, and that
member refuses a leader who knows less than it does, so every later leader has the transaction. A member that restarts
may have lost what it synced, so unless a witness shows otherwise, it counts in no majority until a newly elected
leader has brought it up to date.
Start at `replica`, which has the whole argument.

    member      the map and its callers, on top of a replica: `key_map` decides each transaction
    replica     replication and recovery, with the argument for them: `election`, `leadership`, `chain`, `messages`
    ancestry    how journals that have parted are judged
    voters      how many of them are a quorum, and the order in which they are added and removed
    files       what a member keeps on its disk
    witness     what lets a member that restarts go on voting

Only `files` does I/O. `hedgerow.cluster.journal` has the process that runs a member, and its client.
"""
