"""How much more memory this process can take."""

import re
import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

_OWN_GROUPS, _GROUPS = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")
_ACCOUNTS = {"": ("memory.max", "anon"), "memory": ("memory.limit_in_bytes", "total_rss")}
"""For cgroups of versions 2 and 1: the file of the limit, and what counts against it and cannot be dropped."""


def spare_bytes() -> int:
    """The least that the machine, its own limits and those of a container or a batch job leave. 0 if it cannot tell."""
    with suppress(OSError, psutil.Error):
        return int(min(psutil.virtual_memory().available, *_left_by_limits(), *_left_by_groups(), 1 << 62))
    return 0


def _left_by_limits() -> Iterator[int]:
    for kind, used in (resource.RLIMIT_AS, "vms"), (resource.RLIMIT_DATA, "data"):
        if (limit := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY:
            yield limit - getattr(psutil.Process().memory_info(), used)


def _left_by_groups() -> Iterator[int]:
    for controller, path in re.findall(r"^\d+:(|memory):(/.*)", _OWN_GROUPS.read_text(), re.MULTILINE):
        limit, used = _ACCOUNTS[controller]
        for group in Path(path), *Path(path).parents:
            folder = _GROUPS / controller / group.relative_to("/")
            with suppress(OSError, ValueError, KeyError):  # It has no limit, or lies outside this container.
                counts = dict(map(str.split, (folder / "memory.stat").read_text().splitlines()))
                yield int((folder / limit).read_text()) - int(counts[used])
