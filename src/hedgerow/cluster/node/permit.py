"""Whether a node may found a cluster unasked. Empty disks alone never show that, since unmounted ones look the same.

`cluster init` leaves a permit, `secrets/new-cluster`. Before a node first serves, it writes `secrets/founded` and
deletes the permit. So the permit counts only where both changes can be made and would last. Secrets that are made
afresh at each start forget both, and no node can tell, so the permit also expires. Without one, only
`hedgerow cluster found` founds.
"""

import datetime
import logging
from pathlib import Path

from hedgerow.cluster.settings.secrets import Secrets, write_private
from hedgerow.storage.mounts import IN_MEMORY, file_system
from hedgerow.storage.syncing import sync_folder

_LIFETIME = datetime.timedelta(hours=24)

logger = logging.getLogger(__name__)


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
        if self._first_seen - self._secrets.made_at > _LIFETIME:
            return f"{self._file} is over a day old"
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
        self._is_proven = True
        return None

    def use_up(self) -> None:
        """Each of the two changes is enough by itself. Secrets that take neither have no permit that counts."""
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
