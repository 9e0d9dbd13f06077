"""What an embedded store needs to know of the file system under its folder."""

import ctypes
import hashlib
import os
import shutil
import stat
import tempfile
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import psutil

from hedgerow.storage import stalls

_LOCAL_TYPES = {
    *("apfs", "bcachefs", "btrfs", "exfat", "ext2", "ext3", "ext4", "f2fs", "fuseblk", "hfs"),
    *("ntfs3", "overlay", "ramfs", "tmpfs", "vfat", "xfs", "zfs"),
}
IN_MEMORY = "ramfs", "tmpfs"
_BOUNDLESS_BYTES = 1 << 50
_AT_FDCWD, _AT_STATX_FORCE_SYNC, _STATX_BASIC_STATS, _STATX_BYTES = -100, 0x2000, 0x7FF, 256
_statx = getattr(ctypes.CDLL(None), "statx", None)


def is_local(folder: Path) -> bool:
    """Whether it is on a disk that one host mounts at a time. An unknown kind is taken to be shared."""
    return file_system(folder) in _LOCAL_TYPES


def file_system(folder: Path) -> str:
    """The type of the one that it is on, or nothing."""
    real = folder.resolve()
    above = [each for each in psutil.disk_partitions(all=True) if real.is_relative_to(each.mountpoint)]
    return max(reversed(above), key=lambda each: len(each.mountpoint)).fstype if above else ""


class DiskUsage(NamedTuple):
    total: int
    free: int


def disk_usage(path: Path | str) -> DiskUsage:
    """In bytes. Use this or `statvfs`, since to the standard library a file system that reports no size is full."""
    disk = shutil.disk_usage(path)
    return DiskUsage(disk.total, disk.free) if disk.total else _unreported_usage(path)


def statvfs(path: Path | str) -> os.statvfs_result:
    if (disk := os.statvfs(path)).f_blocks:
        return disk
    total, free = _unreported_usage(path)
    return os.statvfs_result((disk.f_bsize, 1, total, free, free, *disk[5:]))


def _unreported_usage(path: Path | str) -> DiskUsage:
    """ramfs, and tmpfs with `size=0`, can take the machine's memory. Any other is full only when a write fails."""
    if not _is_in_memory(Path(path).absolute(), os.stat(path).st_dev):
        return DiskUsage(_BOUNDLESS_BYTES, _BOUNDLESS_BYTES)
    memory = psutil.virtual_memory()
    return DiskUsage(memory.total, memory.available)


@lru_cache(64)
def _is_in_memory(path: Path, _device: int) -> bool:
    return file_system(path) in IN_MEMORY


def may_write(*paths: Path) -> bool:
    """Whether this process may write to all of those that exist."""
    return all(os.access(path, os.W_OK) or not os.path.exists(path) for path in paths)


def refresh(*paths: Path) -> None:
    """Have Linux ask the file server about these again. It trusts a size or a name for up to a minute."""
    if _statx:
        answer = ctypes.create_string_buffer(_STATX_BYTES)
        for path in paths:
            _statx(_AT_FDCWD, os.fsencode(path), _AT_STATX_FORCE_SYNC, _STATX_BASIC_STATS, answer)


def forget_names(*paths: Path) -> None:
    """Have Linux look these up again, as it does before it makes a name. No link to a folder is ever made."""
    for path in paths:
        with suppress(OSError):
            os.link(f"{path.parent}/.", path)  # Without the dot, the source might be a symbolic link.


def working_folder(folder: Path) -> Path:
    """Where a store keeps the files that it can make again. They are locked and mapped, which suits only one host.

    Only the store's owner keeps them in it, since another user's would have rights that shut the owner out.
    Whoever has replaced `refs.sqlite` owns that, but not the files that were kept before.
    """
    owners = {each.stat().st_uid for each in (folder / "refs.sqlite", folder / "objects") if each.exists()}
    if is_local(folder) and may_write(folder) and owners <= {os.geteuid()}:
        return folder
    return private_folder(folder)


def private_folder(folder: Path) -> Path:
    """This user's own place on this host for a store's working files."""
    mine = Path(tempfile.gettempdir(), f"hedgerow-{os.getuid()}")
    mine.mkdir(mode=0o700, exist_ok=True)
    found = mine.lstat()
    if found.st_uid != os.getuid() or not stat.S_ISDIR(found.st_mode):
        raise OSError(f"{mine} belongs to someone else; set TMPDIR to another folder")
    # Releases before 0.6.0 used a shorter name, and their indexes there may hold what never committed.
    working = mine / hashlib.sha256(os.fsencode(folder.resolve())).hexdigest()[:20]
    working.mkdir(exist_ok=True)
    stalls.count_with(folder, working)
    return working
