"""What the supervisor keeps in a node's data folder. Its marks are empty files, which cannot be damaged."""

import hashlib
import logging
import os
import shutil
import tempfile
from pathlib import Path

from hedgerow.cluster.config import Cluster, Node
from hedgerow.cluster.secrets import Secrets, write_private
from hedgerow.cluster.supervisor import wal
from hedgerow.errors import InvalidInput

log = logging.getLogger(__name__)


class Folder:
    def __init__(self, cluster: Cluster, me: Node, secrets: Secrets) -> None:
        self._root = Path(me.data)
        self.etcd = self._root / "etcd"
        self.snapshots = self.etcd / "member/snap"
        self.database = self.snapshots / "db"
        self._copy_mark = self.etcd / "member/unchecked-copy"
        self._permit = secrets.founding_permit_path
        cluster_id = hashlib.sha256(secrets.ca_path.read_bytes()).hexdigest()[:12]
        self._mark = self._root / f"joined.{cluster_id}.{me.zone}-of-{len(cluster.zones())}"
        for other in self._root.glob("joined.*"):
            if other != self._mark:
                raise InvalidInput(
                    f"{self._root} is marked {other.name}, but this node is {self._mark.name}: the folder "
                    "is another cluster's, or the node's zone or the number of zones has changed"
                )
        self.create()

    def create(self) -> None:
        self._root.mkdir(mode=0o700, parents=True, exist_ok=True)

    def has_joined(self) -> bool:
        return self._mark.exists()

    def may_found(self) -> bool:
        return self._permit.exists() and not self.has_joined()

    def mark_joined(self) -> None:
        """Record, on this disk and beside the secrets, that the cluster exists. It precedes any serving."""
        self.create()
        if not self.has_joined():
            write_private(self._mark, b"")
        try:
            if self._permit.exists():
                self._permit.unlink(missing_ok=True)
        except OSError as error:
            log.warning("delete %s by hand: %s", self._permit, error.strerror)

    def create_etcd(self) -> None:
        for folder in (self.etcd, self.snapshots.parent, self.snapshots):
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)

    def discard_etcd(self) -> None:
        if self.etcd.exists():
            shutil.rmtree(self.etcd)

    def blank_etcd(self, identity: wal.Identity) -> None:
        """Replace the member's files with an empty log."""
        self.discard_etcd()
        self.create_etcd()
        wal.create(self.etcd, identity)

    def has_applied_snapshot(self) -> bool:
        """Whether a new member has received another's database, and made it its own."""
        return any(self.snapshots.glob("*.snap")) and not any(self.snapshots.glob("*.snap.db"))

    def discard_received(self) -> None:
        """Delete the databases that the stopped member was sent, and never used."""
        for file in self.snapshots.glob("*.snap.db"):
            file.unlink()

    def is_copy(self) -> bool:
        """Whether the database came from another member, and has not been checked since."""
        return self._copy_mark.exists()

    def mark_copy(self) -> None:
        if not self.is_copy():
            write_private(self._copy_mark, b"")

    def mark_checked(self) -> None:
        self._copy_mark.unlink(missing_ok=True)

    def check_room(self, database_bytes: int) -> None:
        """Raise `OSError` unless a new member would fit in place of the old one."""
        self.create()
        freed = sum(file.stat().st_size for file in self.etcd.rglob("*") if file.is_file())
        needed = 2 * database_bytes + 3 * wal.FILE_BYTES
        with tempfile.TemporaryFile(dir=self._root) as file:
            os.posix_fallocate(file.fileno(), 0, max(needed - freed, wal.FILE_BYTES))
