"""The connections that wait for a request. The idlest give up their descriptors before a process runs out."""

import resource
from collections import OrderedDict
from collections.abc import Callable
from time import monotonic

_CLIENTS_SHARE = 0.8
"""Of the descriptors. The rest are for files and other nodes."""
_LEAST_SECONDS = 1.0
"""A connection that has waited less is in use, or has only just come."""

waiting: OrderedDict[Callable[[], None], float] = OrderedDict()
"""What closes each, and since when it has waited. Like the descriptors, it belongs to the whole process."""


def is_scarce(descriptor: int) -> bool:
    """A new descriptor has the lowest number that is free, so all below it are in use."""
    return descriptor > _CLIENTS_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def close_idlest(count: int) -> None:
    while count and waiting and monotonic() - next(iter(waiting.values())) >= _LEAST_SECONDS:
        waiting.popitem(last=False)[0]()
        count -= 1
