"""The handlers of requests. Importing this package registers them all."""

from hedgerow.service.handlers import (
    backups,
    changes,
    collection,
    enrich,
    imports,
    links,
    operations,
    questions,
    reading,
    tokens,
    usage,
)

__all__ = [
    "backups",
    "changes",
    "collection",
    "enrich",
    "imports",
    "links",
    "operations",
    "questions",
    "reading",
    "tokens",
    "usage",
]
