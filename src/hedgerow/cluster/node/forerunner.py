"""Clears a data folder for a new node. Nothing is deleted, and a disk that is linked or mounted there stays."""

import errno
import re
import time
from pathlib import Path

from hedgerow.errors import Unavailable
from hedgerow.storage.syncing import sync_folder

_OWN = re.compile(
    r"objects|journal|index|repair|map|high-water|lock|etcd|etcd-copy|arbiter|machines\.json|joined\..+"
)


def set_aside(folder: Path) -> str | None:
    """Returns what the operator should be told."""
    name = f"{folder.name}.replaced-{time.strftime('%Y%m%d-%H%M%S')}"
    if not folder.is_symlink():
        try:
            folder.rename(folder.with_name(name))
            return None
        except OSError as error:
            if error.errno != errno.EBUSY:  # Unlike `ismount`, this tells a bind mount too.
                raise
    try:
        return _move_contents(folder, folder / name)
    except OSError as error:
        trouble = f"{folder} cannot be cleared: {error.strerror}"
    if not folder.is_symlink():
        raise Unavailable(f"{trouble}. Mount another disk there, or none, and run this again")
    folder.rename(folder.with_name(name))
    return f"{trouble}. That link is now {name}, and the new node uses the disk of {folder.parent}."


def _move_contents(folder: Path, aside: Path) -> str | None:
    """The marks go last, so that the new node refuses a folder that is half cleared."""
    if not (own := [it for it in folder.iterdir() if _OWN.fullmatch(it.name)]):
        return None
    aside.mkdir(mode=0o700, exist_ok=True)
    for it in sorted(own, key=lambda it: it.name.startswith("joined.")):
        it.rename(aside / it.name)
        sync_folder(folder)
    return f"The old node's files are in {aside}, where they take room from the new one."
