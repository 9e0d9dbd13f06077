"""Lets work say how much it is about to read, so that whoever runs it can have it wait for that memory."""

from collections.abc import Awaitable, Callable
from contextvars import ContextVar

keeper: ContextVar[Callable[[int], Awaitable[None]] | None] = ContextVar("keeper", default=None)
"""Work that several requests share must have none: those who hold the room may be waiting for it."""


async def wait_for(size_bytes: int) -> None:
    if wait := keeper.get():
        await wait(size_bytes)
