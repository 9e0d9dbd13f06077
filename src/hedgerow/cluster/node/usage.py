"""What a node's processes use, as the operating system counts it."""

import os
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from hedgerow.cluster.calls.frames import traffic_of
from hedgerow.cluster.node.children import TEMPLATE
from hedgerow.cluster.node.protocol import Usage
from hedgerow.storage.mounts import disk_usage
from hedgerow.util.tcp import TcpMeter

_tcp = TcpMeter()


def measure(data: Path, roles: Sequence[str]) -> Usage:
    """Call this in the supervisor, whose own counts take in those of its children once they exit."""
    me = psutil.Process()
    own = me.cpu_times()
    cpu_by_role = defaultdict(float, supervisor=own.user + own.system)
    cpu_by_role["exited"] = own.children_user + own.children_system
    rss_bytes, written_bytes = _private_bytes(me), me.io_counters().write_bytes
    children = me.children(recursive=True)
    lacking = Counter(roles)
    for child in children:
        with suppress(psutil.Error):
            command, times = child.cmdline(), child.cpu_times()
            role = command[-1] if "hedgerow.cluster.worker" in command else child.name()
            is_template = role == TEMPLATE  # Its memory is counted in the workers that share it.
            lacking[role] -= child.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)
            seconds = times.user + times.system + times.children_user + times.children_system
            cpu_by_role["supervisor" if is_template else role] += seconds
            rss_bytes += 0 if is_template else _private_bytes(child)
            written_bytes += child.io_counters().write_bytes
    disk = disk_usage(data)
    sent = _sent([process.pid for process in (me, *children)])
    index_bytes = _size(data / "index")
    return Usage(
        dict(cpu_by_role),
        rss_bytes,
        written_bytes,
        index_bytes,
        disk.free,
        disk.total,
        sent,
        sorted(+lacking),
    )


def _sent(pids: list[int]) -> dict[str, int]:
    traffic = [traffic_of(pid) for pid in pids]
    return _tcp.read(pids)._asdict() | {
        "sends": sum(each.sends for each in traffic),
        "round_trips": sum(each.calls for each in traffic),
    }


def _private_bytes(process: psutil.Process) -> int:
    """Resident memory without mapped files, which processes share and the kernel can take back."""
    memory = process.memory_info()
    return memory.rss - memory.shared


def _size(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                total += os.stat(os.path.join(parent, name)).st_size
    return total
