"""The client's side of enrichment: a `worker` computes the batches that it `leases` from the coordinator.

`hedgerow.enrich` has the rules, and a map of the other parts.
"""
