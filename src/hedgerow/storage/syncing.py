"""Making a folder's list of files durable, or a whole file system."""

import ctypes
import errno
import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from itertools import product
from pathlib import Path

from hedgerow.storage import stalls
from hedgerow.storage.mounts import file_system

_SYNCED_WHOLE = {"ext4", "xfs", "btrfs", "tmpfs", "nfs", "nfs4"}
"""Others, such as those of FUSE, may ignore the call."""
STEP_BYTES = 1 << 20
_BEGIN, _FINISH = 2, 7
"""The flags of sync_file_range(2)."""
_sync_file_range = getattr(ctypes.CDLL(None, use_errno=True), "sync_file_range", None)


DELETED = " (deleted)"
"""What a link in `/proc` then ends in."""
GONE = "/"
"""Where one is made to lead once its folder has gone to another disk."""
_VERDICT_POLLS, _VERDICT_POLL_SECONDS = 40, 0.05
_anchors: dict[str, str] = {}
"""For each link in `/proc` to an open folder, or to a file in it, where that folder must stay."""


def anchor(link: str, place: str) -> None:
    """Once the folder is moved, this process makes no new file durable. It would be lost under the old name.

    A move to another disk ends in a deletion, so that counts as a move unless the link soon leads there again.
    """
    _anchors[link] = place


def is_at(target: str, place: str) -> bool:
    return place in (target, os.path.dirname(target)) and not target.endswith(DELETED)


def require_anchor(may_be_renamed: bool = False) -> None:
    """Files that are already open follow a rename."""
    for link, place in _anchors.items():
        for _ in range(_VERDICT_POLLS):
            if not (is_deleted := (target := os.readlink(link)).endswith(DELETED)):
                break
            time.sleep(_VERDICT_POLL_SECONDS)
        if is_deleted or target == GONE or not (may_be_renamed or is_at(target, place)):
            raise OSError(errno.ESTALE, f"{place} was moved or deleted while in use. Restart the node")


def sync_folder(path: str | Path) -> None:
    require_anchor()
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


def write_in_steps(descriptor: int, data: memoryview) -> None:
    """Fill a new file, which must still be synced. One long call to a slow disk would look like a hang."""
    written = 0
    while written < len(data):
        written += os.write(descriptor, data[written : written + STEP_BYTES])
        stalls.moved()
    for flags, start in product((_BEGIN, _FINISH), range(0, len(data), STEP_BYTES)):
        if not _sync_file_range:
            return
        if _sync_file_range(descriptor, ctypes.c_int64(start), ctypes.c_int64(STEP_BYTES), flags):
            if (number := ctypes.get_errno()) == errno.ENOSYS:
                return
            raise OSError(number, os.strerror(number))  # The sync would not report it again.
        stalls.moved()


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
