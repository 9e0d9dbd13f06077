"""The Python client: `Store`, `Branch` and `Snapshot`, over HTTP or over a folder.

Start at `store` and `snapshot`. Each call is a request of `hedgerow.service`, which a `session` resubmits under one op
id until it has an answer or its time is up. It goes by way of `http` to a cluster, or to `hedgerow.folder`.
`reading`, `batching`, `enrich` and `admin` hold the calls that take many requests.
"""

from hedgerow.client import pickles  # noqa: F401
