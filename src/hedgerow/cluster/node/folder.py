"""A node's data folder: its owner's mark, its lock, clearing it, and the permit to found a cluster in it."""

import asyncio
import datetime
import errno
import fcntl
import logging
import os
import re
import tempfile
import time
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import BinaryIO, NoReturn

from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import Secrets, write_private
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage import own_files
from hedgerow.storage.mounts import IN_MEMORY, file_system
from hedgerow.storage.syncing import sync_folder

logger = logging.getLogger(__name__)


# ------------------------------------------------------------------------------------------------------------
# A node's data folder, and the mark in it that says whose it is. A mark is an empty file, which cannot be damaged.

_MARK = re.compile(r"joined\.[^.]+\.(.+)-of-[0-9]+(\.upgrading-to-[0-9.]+|\.needs-[0-9.]+-or-later)?")
"""Every release refuses a folder with a mark of this form that is not its own."""
_ENDING = "-of-0.needs-0.9-or-later"
_WITH_ID = re.compile(r"joined\.[^.]+\.(.+)-of-0\.needs-[0-9.]+-or-later")


def marked_id(node: Node) -> str | None:
    """The id of the machine that the node's folder is marked for, if any."""
    return next((_WITH_ID.sub(r"\1", it.name) for it in own_files.files(Path(node.data), _WITH_ID)), None)


class Folder:
    def __init__(self, cluster: Cluster, me: Node) -> None:
        secrets = Secrets(cluster.secrets)
        self.root = Path(me.data)
        self.permit = Permit(secrets, self.root)
        # 0.3.0 refuses a folder with any mark but the first of these.
        self._old = self.root / f"joined.{secrets.cluster_id}.{me.zone}-of-{len(cluster.zones())}"
        self._upgrading = self.root / f"{self._old.name}.upgrading-to-0.4"
        self._unmapped = self.root / f"{self._old.name}.needs-0.4-or-later"
        mine = f"joined.{secrets.cluster_id}.{me.id}"
        self._earlier = [self.root / f"{mine}-of-0.needs-{release}-or-later" for release in ("0.7", "0.8")]
        self._joined = self.root / f"{mine}{_ENDING}"

    def take(self) -> None:
        """Refuse a folder that is another's, and bar earlier releases from one that they have used."""
        for other in own_files.files(self.root, _MARK):
            if other not in (self._old, self._upgrading, self._unmapped, *self._earlier, self._joined):
                raise InvalidInput(
                    f"{self.root} is marked {other.name}, but this node is {self._joined.name}: the folder is "
                    "another cluster's, machine's or release's. Mount the right one, or correct the cluster file"
                )
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        renamed = {self._old: self._upgrading} | dict.fromkeys([self._unmapped, *self._earlier], self._joined)
        for old, new in renamed.items():
            if old.exists():
                old.replace(new)
                sync_folder(self.root)

    def has_joined(self) -> bool:
        """Whether the folder has been part of a cluster whose journal served."""
        return any(it.exists() for it in (self._unmapped, *self._earlier, self._joined))

    def predates_maps(self) -> bool:
        """Whether a release from 0.4.0 to 0.6.0 was the last to use it."""
        return self._unmapped.exists()

    def is_upgrading(self) -> bool:
        """Whether it was part of a cluster of 0.3.0, and has not joined since."""
        return (self._old.exists() or self._upgrading.exists()) and not self.has_joined()

    def is_new(self) -> bool:
        """Whether neither this disk nor the secrets show that the cluster exists."""
        return not (self.has_joined() or self.is_upgrading() or self.permit.was_used())

    def mark_joined(self) -> None:
        """Record, on this disk and beside the secrets, that the cluster exists. It precedes any serving."""
        self.permit.use_up()
        if not self.has_joined():
            self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_private(self._joined, b"")
        self._upgrading.unlink(missing_ok=True)


# ------------------------------------------------------------------------------------------------------------
# Keeps a second node out of a data folder. Both would acknowledge writes into one journal.

_POLL_SECONDS = 0.5


class FolderLock(AbstractContextManager["FolderLock"]):
    def __init__(self, folder: Path) -> None:
        self.path = folder / "lock"
        self._file: BinaryIO | None = None
        self._take()

    async def keep(self) -> NoReturn:
        """Take the lock again whenever its file is deleted, as when the folder is emptied. This raises if another node
        takes it first."""
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            await asyncio.to_thread(self._take)

    def __exit__(self, *_: object) -> None:
        if self._file:
            self._file.close()
            self._file = None

    def _take(self) -> None:
        with suppress(OSError):
            if self._file and os.path.samestat(os.fstat(self._file.fileno()), self.path.stat()):
                return
        with suppress(OSError):  # A node must run on a disk that is full, read-only or gone for now.
            file = self.path.open("ab")
            self.__exit__()
            self._file = file
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                self.__exit__()
                raise InvalidInput(
                    f"another node is running on {self.path.parent}: stop it, or give each its own `data`"
                ) from None
            file.truncate(1)  # `tar` opens no file that is empty, nor `rsync` one that is old. See `Anchor`.
            os.utime(file.fileno())


# ------------------------------------------------------------------------------------------------------------
# Clearing a data folder for a new node. Nothing is deleted, and a disk that is linked or mounted there stays.

_OWN = re.compile(
    r"objects|journal|index|repair|map|high-water|lock|etcd|etcd-copy|arbiter|machines\.json|joined\..+"
)


def set_aside(folder: Path) -> str | None:
    """Clear a data folder by moving its contents aside. Returns what the operator should be told, if anything."""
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
    """Move a node's own files aside. The marks go last, so that the new node refuses a folder that is half cleared."""
    if not (own := [it for it in folder.iterdir() if _OWN.fullmatch(it.name)]):
        return None
    aside.mkdir(mode=0o700, exist_ok=True)
    for it in sorted(own, key=lambda it: it.name.startswith("joined.")):
        it.rename(aside / it.name)
        sync_folder(folder)
    return f"The old node's files are in {aside}, where they take room from the new one."


# ------------------------------------------------------------------------------------------------------------
# Whether a node may found a cluster unasked. Empty disks alone never show that, since unmounted ones look the same.
#
# `cluster init` leaves a permit, `secrets/new-cluster`. Before a node first serves, it writes `secrets/founded` and
# deletes the permit. So the permit counts only where both changes can be made and would last. Secrets that are made
# afresh at each start forget both, and no node can tell, so the permit also expires. Without one, only
# `hedgerow cluster found` founds.

_LIFETIME = datetime.timedelta(hours=24)


class Permit:
    def __init__(self, secrets: Secrets, data: Path) -> None:
        self._secrets, self._data = secrets, data
        self._file = secrets.founding_permit_path
        self._record = secrets.founded_path
        self._is_proven = False
        self._first_seen = datetime.datetime.now(datetime.UTC)

    def was_used(self) -> bool:
        return self._record.exists()

    def lack(self) -> str | None:
        """Why this node has no permit, if so. Its age is taken at the start, so none expires in a founding."""
        if not self._file.exists():
            return f"there is no {self._file}"
        if abs(self._first_seen - self._secrets.made_at) > _LIFETIME:  # A slow clock shows no age.
            return f"{self._file} is over a day old, or this machine's clock is wrong"
        return None

    def obstacle(self) -> str | None:
        """Why a founding could not be recorded here, if so. Replacing a file needs the rights to make and delete it."""
        if self._is_proven:
            return None
        real = self._file.resolve()
        if file_system(real) in IN_MEMORY and file_system(self._data) not in IN_MEMORY:
            return f"{real} is in memory, and would be copied afresh after a reboot"
        try:
            write_private(real, real.read_bytes())
        except OSError as error:
            return f"{self._file} cannot be deleted ({error.strerror})"
        try:  # The permit may be a link into another folder.
            tempfile.TemporaryFile(dir=self._record.parent).close()
        except OSError as error:
            return f"{self._record} cannot be written ({error.strerror})"
        self._is_proven = True
        return None

    def use_up(self) -> None:
        """Record the founding, and delete the permit. Either is enough by itself, and secrets that take neither have no
        permit that counts."""
        try:
            if not self.was_used():
                write_private(self._record, b"These secrets have founded a cluster, and found no other.\n")
        except OSError as error:
            logger.info("cannot write %s: %s", self._record, error.strerror)
        try:
            if (real := self._file.resolve()).exists():
                real.unlink(missing_ok=True)
                sync_folder(real.parent)
        except OSError as error:
            logger.warning("delete %s, and the file that it is a copy of: %s", self._file, error.strerror)
