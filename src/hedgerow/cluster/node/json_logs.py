"""Structured logs: one JSON object a line, on standard error."""

import json
import logging
from datetime import UTC, datetime


class _JsonLines(logging.Formatter):
    def __init__(self, node: str, role: str) -> None:
        super().__init__()
        self._origin = {"node": node, "role": role}

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "ts": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            **self._origin,
            "pid": record.process,
            "msg": record.getMessage(),
        }
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return json.dumps(line)


def _is_news(record: logging.LogRecord) -> bool:
    """False if a peer has merely left.

    uvloop reports a TLS write just after that as fatal, and then closes as it would anyway. aiofastnet reports a
    handshake that was reset by the error's class, which cannot be formatted.
    """
    error: object = record.exc_info[1] if record.exc_info else None
    return error is not ConnectionResetError and not (
        record.getMessage().startswith("Fatal error on SSL protocol")
        and isinstance(error, RuntimeError)
        and str(error).endswith("the handler is closed")
    )


def log_as_json(node: str, role: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines(node, role))
    handler.addFilter(_is_news)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
