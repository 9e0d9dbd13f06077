"""The reads that take many requests: scans, filters, diffs and logs, and their forms for DuckDB and Polars.

Each names its commit by id, so it sees one version however the branch moves. Start at `streams`.
"""
