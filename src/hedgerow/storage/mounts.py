"""What an embedded store needs to know of the file system under its folder."""

import ctypes
import hashlib
import os
import stat
import tempfile
from contextlib import suppress
from pathlib import Path

import psutil

from hedgerow.storage import stalls

_LOCAL_TYPES = {
    *("apfs", "bcachefs", "btrfs", "exfat", "ext2", "ext3", "ext4", "f2fs", "fuseblk", "hfs"),
    *("ntfs3", "overlay", "ramfs", "tmpfs", "vfat", "xfs", "zfs"),
}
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
