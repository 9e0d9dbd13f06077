"""Enrichment: any number of workers compute the keys that a branch's samples lack.

A worker (`client.enriching`) speaks the `protocol` to the run's coordinator, whose rules are in `run`. A `folder`
or a cluster's home keeps that state. Leases only save compute: the branch decides what is missing, and keeps the
first result for each sample.
"""
