"""The connections that wait for a request. The idlest give up their descriptors before a process runs out."""

import resource
from collections import OrderedDict
from collections.abc import Callable
from time import monotonic

_CLIENTS_SHARE = 0.8
"""The share of the process's descriptors that clients may use. The rest are for files and other nodes."""
_LEAST_SECONDS = 1.0
"""A connection that has waited less is in use, or has only just come."""

waiting: OrderedDict[Callable[[], None], float] = OrderedDict()
"""For each idle connection, what closes it and since when it has waited. Like the descriptors, this belongs to the
whole process."""


def is_scarce(descriptor: int) -> bool:
    """Whether descriptors are running out, judged by a new one. That has the lowest free number, so all below it are in
    use."""
    return descriptor > _CLIENTS_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def close_idlest(count: int) -> None:
    while count and waiting and monotonic() - next(iter(waiting.values())) >= _LEAST_SECONDS:
        waiting.popitem(last=False)[0]()
        count -= 1
