"""How much of a disk a mover's gifts may take. A move must neither stop the writes, nor wait for room that it frees."""

from functools import cache
from pathlib import Path

from hedgerow.cluster.map.room import Room
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import Effect, NodeStatus
from hedgerow.format.payloads import PART_BYTES
from hedgerow.storage.mounts import disk_usage
from hedgerow.storage.reserve import reserve_bytes

LEAST_ROOM_BYTES = 2 * PART_BYTES
"""A part of a payload may come with a smaller object."""


def disk_of(folder: Path) -> str:
    """It tells file systems apart, also those of different machines."""
    return f"{_boot_id()}/{folder.stat().st_dev}"


@cache
def _boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def room_in(status: NodeStatus) -> Room:
    reserved_bytes = reserve_bytes(status.disk_total_bytes) + LEAST_ROOM_BYTES
    return Room(status.stored_bytes, status.disk_free_bytes, reserved_bytes, status.disk)


def rooms_of(disk: Disk, stored_bytes: int) -> dict[Effect, int]:
    room, reserve = disk.objects.room(), reserve_bytes(disk_usage(disk.objects.path).total)
    return {
        "frees": room + reserve // 2,
        "moves": room - LEAST_ROOM_BYTES,
        "adds": min(room - LEAST_ROOM_BYTES, Room(stored_bytes, room + reserve).spare_bytes),
    }
