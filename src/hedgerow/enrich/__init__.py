"""Enrichment: any number of workers compute the keys that a branch's samples lack.

Leases only save compute: the branch decides what is missing, and keeps the first result for each sample.
Start at `protocol`, then `run`, which has the coordinator's rules. Each layer above has one part of the same name:

    client.enrich               a worker
    service.handlers.enrich     its requests, which find the missing rows with `engine.reading.gaps`
    cluster.home.enrich         the coordinator in a cluster; `folder.coordination` is that of a folder
    cli.enrich                  worker processes
"""
