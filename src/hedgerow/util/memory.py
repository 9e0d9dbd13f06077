"""How much memory this process has, and how much more it can take."""

import resource
from collections.abc import Iterator
from contextlib import suppress

import psutil

from hedgerow.util import cgroups


def total_bytes() -> int:
    """The least of the machine's memory, and the limits of a container or a batch job."""
    return min([psutil.virtual_memory().total, *(limit for limit, _ in cgroups.memory_limits())])


def spare_bytes() -> int:
    """The least that the machine, its own limits and those of a container or a batch job leave. 0 if it cannot tell."""
    with suppress(OSError, psutil.Error):
        by_groups = (limit - used for limit, used in cgroups.memory_limits())
        return int(min(psutil.virtual_memory().available, *_left_by_limits(), *by_groups, 1 << 62))
    return 0


def _left_by_limits() -> Iterator[int]:
    for kind, used in (resource.RLIMIT_AS, "vms"), (resource.RLIMIT_DATA, "data"):
        if (limit := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY:
            yield limit - getattr(psutil.Process().memory_info(), used)
