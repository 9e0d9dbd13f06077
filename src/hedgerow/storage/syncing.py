"""Making a folder's list of files durable, or a whole file system."""

import ctypes
import errno
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path

from hedgerow.storage.mounts import file_system

_SYNCED_WHOLE = {"ext4", "xfs", "btrfs", "tmpfs", "nfs", "nfs4"}
"""Others, such as those of FUSE, may ignore the call."""


_anchors: dict[str, str] = {}
"""For each link in `/proc` to an open folder, where that folder must stay."""


def anchor(link: str, place: str) -> None:
    """Once the folder is moved, this process makes no new file durable. It would be lost under the old name."""
    _anchors[link] = place


def sync_folder(path: str | Path) -> None:
    for link, place in _anchors.items():
        if (now := os.readlink(link)) != place and not now.endswith(" (deleted)"):
            raise OSError(errno.ESTALE, f"{place} was moved to {now} while in use. Restart the node")
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_folder(path: Path) -> None:
    """Make `path` durable, even if another process has just made it and not yet fsynced its parent."""
    if not path.parent.is_dir():
        make_folder(path.parent)
    path.mkdir(exist_ok=True)
    with suppress(PermissionError):  # Only one who may list a folder can sync it.
        sync_folder(path.parent)


@cache
def syncs_whole(path: Path) -> bool:
    """Whether `sync_file_system` makes every file there durable."""
    return sys.platform == "linux" and file_system(path) in _SYNCED_WHOLE


def sync_file_system(path: Path) -> None:
    """It need not report a write that failed before the call, so read back what was written."""
    with synced_afterwards(path):
        pass


@contextmanager
def synced_afterwards(path: Path) -> Iterator[None]:
    """Make what the block writes durable, or raise. Only a descriptor that is opened first hears of every error."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        yield
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    finally:
        os.close(descriptor)
