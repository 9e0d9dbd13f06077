"""Asking again for a read that got no answer, so that work which makes hundreds of them does not start over.

Without this, the chance that such work ends falls exponentially with its number of reads.
"""

import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Lost
from hedgerow.storage.refs import Moved

T = TypeVar("T")

_MOST_REPEATS = 2
_QUICK_SECONDS = 1.0
"""A read that took longer to fail has met an outage, of which its caller should hear without more delay."""


async def reread(read: Callable[..., Awaitable[T]], *args: object) -> T:
    """Call `read`, which must change nothing, and again if it soon fails without an answer."""
    began, repeats = time.monotonic(), 0
    while True:
        try:
            return await read(*args)
        except (Lost, Moved):
            raise
        except Unavailable:
            if (repeats := repeats + 1) > _MOST_REPEATS or time.monotonic() - began > _QUICK_SECONDS:
                raise
