"""What a simulation holds at one moment. It follows references, so the rest of the process does not count."""

import asyncio
import gc
import logging
import sys
from types import BuiltinFunctionType, CodeType, FrameType, FunctionType, ModuleType
from typing import NamedTuple

_SHARED = type, ModuleType, CodeType, BuiltinFunctionType, logging.Logger, asyncio.AbstractEventLoop
_TURNS = asyncio.Handle._run.__code__, asyncio.BaseEventLoop._run_once.__code__
"""An error keeps these frames, and through them other tasks. A node's loop has none."""


class Level(NamedTuple):
    calls: int
    tasks: int
    live_bytes: int


def live_bytes(roots, outside=()):
    """Of all that these keep alive, up to the instances of the types `outside`."""
    seen, left = {}, list(roots)
    while left:
        if id(it := left.pop()) in seen or issubclass(type(it), (*_SHARED, *outside)):
            continue
        if type(it) is FrameType and it.f_code in _TURNS:
            continue
        if type(it) is not dict or "__builtins__" not in it:
            seen[id(it)] = it
            left += it.__closure__ or () if type(it) is FunctionType else gc.get_referents(it)
    return sum(map(sys.getsizeof, seen.values()))


async def level(seconds, calls, roots, outside, is_own=lambda _: True):
    """The calls of so many seconds, and the least that was held at a few moments of them."""
    before, held = calls(), []
    for _ in range(3):
        await asyncio.sleep(seconds / 3)
        tasks = list(filter(is_own, asyncio.all_tasks() - {asyncio.current_task()}))
        held.append((len(tasks), live_bytes([*tasks, *roots()], outside)))
    return Level(calls() - before, *map(min, zip(*held, strict=True)))
