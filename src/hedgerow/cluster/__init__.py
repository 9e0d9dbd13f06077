"""A cluster: the engine on many machines, with a copy of everything in each zone.

What was acknowledged is on the disks of a majority of zones. A node runs a process for each role. Start at
`worker.roles`, which puts each together; `local` runs a whole cluster on one machine, and `machines` adds,
retires and replaces nodes.

    front       the role that clients call; it runs the engine
    journal     the role that keeps the refs; its leader also numbers segments and lands merges
    replicas    the roles `blobs` and `keeper`, which serve and repair the objects
    indexing    the role `index`
    home        the role that coordinates enrichment and holds shared answers
    node        the supervisor of those processes, and a node's folder, identity and status
    map         the record of the machines and of where objects lie
    calls       how one process calls another
    settings    the cluster file and the secrets
"""
