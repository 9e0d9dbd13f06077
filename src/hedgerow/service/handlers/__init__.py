"""The handlers of requests. Importing this package registers them all."""

from hedgerow.service.handlers import enrich, imports, maintenance, operations, questions, reading, tokens

__all__ = ["enrich", "imports", "maintenance", "operations", "questions", "reading", "tokens"]
