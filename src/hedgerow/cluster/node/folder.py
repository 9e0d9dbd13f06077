"""A node's data folder, and the mark in it that says whose it is. A mark is an empty file, which cannot be damaged."""

import logging
import re
from pathlib import Path

from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import Secrets, write_private
from hedgerow.errors import InvalidInput
from hedgerow.storage import own_files

_MARK = re.compile(r"joined\..+-of-[0-9]+(\.upgrading-to-[0-9.]+|\.needs-[0-9.]+-or-later)?")

logger = logging.getLogger(__name__)


class Folder:
    def __init__(self, cluster: Cluster, me: Node) -> None:
        secrets = Secrets(cluster.secrets)
        self.root = Path(me.data)
        self._permit = secrets.founding_permit_path
        # 0.3.0 refuses a folder with any mark but the first of these.
        self._old = self.root / f"joined.{secrets.cluster_id}.{me.zone}-of-{len(cluster.zones())}"
        self._upgrading = self.root / f"{self._old.name}.upgrading-to-0.4"
        self._joined = self.root / f"{self._old.name}.needs-0.4-or-later"

    def take(self) -> None:
        """Refuse a folder that is another's, and bar 0.3.0 from one that it has used. Call it before all else."""
        for other in own_files.files(self.root, _MARK):
            if other not in (self._old, self._upgrading, self._joined):
                raise InvalidInput(
                    f"{self.root} is marked {other.name}, but this node is {self._old.name}: the folder "
                    "is another cluster's, or the node's zone or the number of zones has changed"
                )
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        if self._old.exists():
            write_private(self._upgrading, b"")
            self._old.unlink()

    def has_joined(self) -> bool:
        """Whether the folder has been part of a cluster whose journal served."""
        return self._joined.exists()

    def is_upgrading(self) -> bool:
        """Whether it was part of a cluster of 0.3.0, and has not joined since."""
        return self._upgrading.exists() and not self.has_joined()

    def may_found(self) -> bool:
        return self._permit.exists() and not self.has_joined() and not self.is_upgrading()

    def mark_joined(self) -> None:
        """Record, on this disk and beside the secrets, that the cluster exists. It precedes any serving."""
        if not self.has_joined():
            self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_private(self._joined, b"")
        self._upgrading.unlink(missing_ok=True)
        try:
            if self._permit.exists():
                self._permit.unlink(missing_ok=True)
        except OSError as error:
            logger.warning("delete %s by hand: %s", self._permit, error.strerror)
