"""A node's data folder, and the mark in it that says whose it is. A mark is an empty file, which cannot be damaged."""

import re
from pathlib import Path

from hedgerow.cluster.node.permit import Permit
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import Secrets, write_private
from hedgerow.errors import InvalidInput
from hedgerow.storage import own_files
from hedgerow.storage.syncing import sync_folder

_MARK = re.compile(r"joined\.[^.]+\.(.+)-of-[0-9]+(\.upgrading-to-[0-9.]+|\.needs-[0-9.]+-or-later)?")
"""Every release refuses a folder with a mark of this form that is not its own."""
_ENDING = "-of-0.needs-0.9-or-later"
_WITH_ID = re.compile(r"joined\.[^.]+\.(.+)-of-0\.needs-[0-9.]+-or-later")


def marked_id(node: Node) -> str | None:
    """That of the machine whose folder the node has."""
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
