"""How much memory this process has and may take, and the other limits of its container or batch job."""

import math
import re
import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path, PurePath

import psutil

# ------------------------------------------------------------------------------------------------------------
# How much memory this process has, and how much more it can take.


def total_bytes() -> int:
    """The least of the machine's memory, and the limits of a container or a batch job."""
    return min([psutil.virtual_memory().total, *(limit for limit, _ in memory_limits())])


def spare_bytes() -> int:
    """The least that the machine, its own limits and those of a container or a batch job leave. 0 if it cannot tell."""
    with suppress(OSError, psutil.Error):
        by_groups = (limit - used for limit, used in memory_limits())
        return int(min(psutil.virtual_memory().available, *_left_by_limits(), *by_groups, 1 << 62))
    return 0


def _left_by_limits() -> Iterator[int]:
    for kind, used in (resource.RLIMIT_AS, "vms"), (resource.RLIMIT_DATA, "data"):
        if (limit := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY:
            yield limit - getattr(psutil.Process().memory_info(), used)


# ------------------------------------------------------------------------------------------------------------
# The limits that a container or a batch job sets on this process, by cgroups of version 1 or 2.

_OWN_GROUPS, _MOUNTS = Path("/proc/self/cgroup"), Path("/proc/self/mountinfo")
_MOUNT = re.compile(r"^(?:\S+ ){3}(\S+) (\S+) .* - (cgroup2?) \S+ (\S+)$", re.MULTILINE)
_MEMORY_ACCOUNTS = ("memory.max", "anon"), ("memory.limit_in_bytes", "total_rss")
"""For versions 2 and 1: the file of the limit, and what counts against it and cannot be dropped."""
_QUOTA_FILES = ("cpu.max",), ("cpu.cfs_quota_us", "cpu.cfs_period_us")


def core_limits() -> Iterator[int]:
    """The CPU quota of each enclosing group that has one, rounded up."""
    for folder in _folders("cpu"):
        for names in _QUOTA_FILES:
            with suppress(OSError, ValueError):  # With no limit, version 2 says "max", and version 1 says -1.
                quota, period = map(int, " ".join((folder / it).read_text() for it in names).split())
                if quota > 0:
                    yield math.ceil(quota / period)


def memory_limits() -> Iterator[tuple[int, int]]:
    """The limit in bytes of each enclosing group that has one, and how much of it is taken."""
    for folder in _folders("memory"):
        for limit, used in _MEMORY_ACCOUNTS:
            with suppress(OSError, ValueError, KeyError):
                most = int((folder / limit).read_text())
                yield most, int(dict(map(str.split, (folder / "memory.stat").read_text().splitlines()))[used])


def _folders(controller: str) -> Iterator[Path]:
    """Of this process's group and all above it. A container's mount may show only the groups from its own down."""
    try:
        own = [line.split(":", 2) for line in _OWN_GROUPS.read_text(errors="replace").splitlines()]
        mounts = _MOUNT.findall(_MOUNTS.read_text(errors="replace"))
    except OSError:
        return
    for root, top, kind, options in mounts:
        wanted = "" if kind == "cgroup2" else controller
        for _, controllers, path in own:
            if wanted in controllers.split(",") and wanted in ("", *options.split(",")):
                group = PurePath(path)
                below = group.relative_to(root) if group.is_relative_to(root) else PurePath()
                yield from (Path(top, it) for it in (below, *below.parents))
