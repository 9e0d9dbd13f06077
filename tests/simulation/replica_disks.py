"""Gives the simulated disks a size that every part of the code sees, and a cache.

A file stands for the cached pages. What the disk has in their place is noted here, until they are evicted.
"""

import os
import shutil
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

from hedgerow.cluster.replicas.repair import fetching, placing
from hedgerow.storage import locks, reserve
from hedgerow.storage.object_logs.records import SEAL_BYTES
from hedgerow.storage.objects import epoch_of

RESERVE_BYTES = 40_000


class Damage(NamedTuple):
    log: Path
    offset: int
    cached: bytes
    """The end of a record, whose seal tells it from any later one. On the disk, the first byte is wrong."""

    def is_hidden(self):
        return self.log.exists() and self.log.read_bytes()[self.offset :].startswith(self.cached)

    def on_disk(self):
        return bytes([self.cached[0] ^ 1])


class Disks:
    def __init__(self, world):
        self._world, self._hidden, self._real_usage = world, {}, shutil.disk_usage
        world.patch(os, "posix_fadvise", self._evict)
        world.patch(locks, "_read_directly", self._read_directly)
        world.patch(shutil, "disk_usage", self._usage)
        world.patch(reserve, "RESERVE_BYTES", RESERVE_BYTES)
        for module, name in (
            (placing, "LEAST_ROOM_BYTES"),
            (fetching, "LEAST_ROOM_BYTES"),
            (reserve, "_SHORT_BYTES"),
        ):
            world.patch(module, name, RESERVE_BYTES // 4)

    def damage_unseen(self, machine, key, kept):
        """False unless it has just one record of these bytes."""
        log = Path(machine.disk.objects.log_file(epoch_of(key)))
        if not log.exists() or (content := log.read_bytes()).count(kept) != 1:
            return False
        last = content.index(kept) + len(kept) - 1
        self._hidden[machine] = Damage(log, last, content[last : last + 1 + SEAL_BYTES])
        return True

    def hides_damage(self, machine):
        return machine in self._hidden and self._hidden[machine].is_hidden()

    def empty_cache(self, machine):
        if (damage := self._hidden.pop(machine, None)) and damage.is_hidden():
            with open(damage.log, "r+b") as log:
                os.pwrite(log.fileno(), damage.on_disk(), damage.offset)

    def _within(self, descriptor, start, count):
        return [
            (machine, it)
            for machine, it in self._hidden.items()
            if it.offset in range(start, start + (count or 1 << 60))
            and it.is_hidden()
            and os.path.samestat(it.log.stat(), os.fstat(descriptor))
        ]

    def _evict(self, descriptor, start, count, advice):
        for machine, _ in self._within(descriptor, start, count) if advice == os.POSIX_FADV_DONTNEED else ():
            self.empty_cache(machine)

    def _read_directly(self, descriptor, start, count):
        data = bytearray(os.pread(descriptor, count, start))
        for _, damage in self._within(descriptor, start, count):
            data[damage.offset - start] = damage.on_disk()[0]
        return bytes(data)

    def _usage(self, path):
        if not (machine := self._world.machines.get(Path(path).parent.name)):
            return self._real_usage(path)
        return SimpleNamespace(total=1 << 40, free=self._world.room(machine.disk.objects) + RESERVE_BYTES)
