"""An engine whose calls outlast a failover, so that one lost call does not undo an hour of marking."""

from dataclasses import replace
from typing import Any

from hedgerow.engine.core import Engine
from hedgerow.errors import Unavailable
from hedgerow.storage.copies import misses
from hedgerow.storage.objects import Lost
from hedgerow.util.tasks import retry

_PAUSES_SECONDS = (0.05, 0.2, 0.5, 1, 2, 4)


def with_retries(engine: Engine) -> Engine:
    """A repeated commit may be applied twice, or report a failed guard because the first try was applied."""
    parts: dict[str, Any] = {
        part: _Retrying(getattr(engine, part)) for part in ("refs", "objects", "log", "index", "segments")
    }
    return replace(engine, **parts)


class _Retrying:
    def __init__(self, target: Any) -> None:
        self._target = target

    def misses(self) -> int:
        return misses(self._target)

    def __getattr__(self, name: str) -> Any:
        method = getattr(self._target, name)
        return lambda *args: retry(lambda: method(*args), _PAUSES_SECONDS, Unavailable, but=(Lost,))
