"""Having other processes work out the parts of a long answer, ahead of the one that needs them all.

That one goes through the parts as it would alone, and finds most of them on the board. So a helper that fails, stalls
or is of another release only costs time, and nothing waits for its reply.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Literal, NamedTuple, TypeAlias

from hedgerow.errors import HedgerowError
from hedgerow.util.tasks import abandon, spawn

_ALONE_SECONDS = 0.1
"""Work that ends sooner is not worth the requests."""


class Task(NamedTuple):
    answer: Literal["filter", "subset"]
    commit: str
    where: bytes


Helper: TypeAlias = Callable[[Task, int], Awaitable[object]]
"""It returns once that part is on the board."""
available: ContextVar[Sequence[Helper]] = ContextVar("helpers", default=())
"""Those of the current request."""


@contextmanager
def helping(task: Task, parts: int) -> Iterator[None]:
    left = iter(range(1, parts))

    async def keep_busy(helper: Helper) -> None:
        await asyncio.sleep(_ALONE_SECONDS)
        with suppress(HedgerowError):
            for part in left:
                await helper(task, part)

    busy = [spawn(keep_busy(each)) for each in available.get()[: max(parts - 1, 0)]]
    try:
        yield
    finally:
        abandon(busy)
