"""An engine whose calls outlast a failover, so that one lost call does not undo an hour of marking."""

import asyncio
from dataclasses import replace
from typing import Any

from hedgerow.engine.core import Engine
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Absent, Damaged

_PAUSES_SECONDS = (0.05, 0.2, 0.5, 1, 2, 4)


def patient(engine: Engine) -> Engine:
    """A repeated commit may be applied twice, or report a failed guard because the first try was applied."""
    parts: dict[str, Any] = {
        part: _Repeating(getattr(engine, part)) for part in ("refs", "objects", "log", "index", "segments")
    }
    return replace(engine, **parts)


class _Repeating:
    def __init__(self, target: object) -> None:
        self._target = target

    def __getattr__(self, name: str) -> Any:
        method = getattr(self._target, name)

        async def call(*args: Any) -> Any:
            for pause in _PAUSES_SECONDS:
                try:
                    return await method(*args)
                except (Absent, Damaged):
                    raise
                except Unavailable:
                    await asyncio.sleep(pause)
            return await method(*args)

        return call
