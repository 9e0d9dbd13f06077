"""Reads the refs out of the etcd in which 0.3.0 kept them. It is the only code that knows or needs etcd.

- `choice`: each member opens a copy of its old folder in an etcd of its own, with the whole log applied. It then reads
  the copy that has every acknowledged write, and checks it against the others.
- `dump` is the form of those refs, and reads them where a cluster has `[etcd]`.
- `etcd` finds, runs and calls the program, and `etcd_files` reads its files.
- `last_file` checks the cluster file of any release before 0.7.0.

The old folders are not changed, and go only once the journal serves. So after a crash it all starts again.
"""

import asyncio
import shutil
from contextlib import AbstractAsyncContextManager, suppress
from pathlib import Path

from hedgerow.cluster.node.folder import Folder
from hedgerow.cluster.node.migration import choice, dump, last_file
from hedgerow.cluster.node.migration.choice import COPY_FOLDER, OLD_FOLDER, OpenCopy
from hedgerow.cluster.node.migration.dump import Dump
from hedgerow.cluster.node.migration.etcd import find_etcd
from hedgerow.cluster.node.protocol import FoundingState, OldCopy, Waiting
from hedgerow.cluster.settings.config import Cluster, Node, majority
from hedgerow.cluster.settings.secrets import Secrets


class Migration(AbstractAsyncContextManager["Migration"]):
    def __init__(self, cluster: Cluster, me: Node) -> None:
        self._cluster = cluster
        self._secrets = Secrets(cluster.secrets)
        self._copy = OpenCopy(me, self._secrets)
        self._serving: asyncio.Task[None] | None = None

    @property
    def old_copy(self) -> OldCopy | None:
        return self._copy.report

    def open_old_copy(self) -> None:
        if not self._cluster.etcd and not self._serving:
            self._serving = asyncio.create_task(self._copy.serve())

    async def read(self, members: dict[Node, FoundingState], salvage: bool) -> Dump | None:
        """None while some member is still opening its copy. Raises `Waiting` if writes could be lost."""
        quorum = majority(self._cluster.members())
        if self._cluster.etcd:
            # With fewer, these may be disks from before an upgrade that has long been made.
            if sum(state.is_upgrading for state in members.values()) < quorum and not salvage:
                raise Waiting(f"{quorum} nodes with their folders from 0.3.0; put the original disks back")
            return await dump.read_existing(self._cluster.etcd, self._secrets.cluster_id)
        copies = {node: state.old_copy for node, state in members.items() if state.old_copy}
        if any(not state.old_copy and not state.is_done for state in members.values()):
            return None
        return await choice.read_best(copies, quorum, salvage, self._secrets.client_context())

    async def __aexit__(self, *_: object) -> None:
        if self._serving:
            self._serving.cancel()
            await asyncio.wait([self._serving])


def require_etcd(cluster: Cluster, me: Node) -> None:
    """Raise `InvalidInput` if the node has refs of 0.3.0 and no etcd to read them, before its folder is touched."""
    if not cluster.etcd and Path(me.data, OLD_FOLDER).exists() and not Folder(cluster, me).has_joined():
        find_etcd()


def discard_old_files(me: Node) -> None:
    """`arbiter` is the folder of the etcd that named leaders up to 0.6.0."""
    for name in last_file.NOTES:
        with suppress(OSError):
            Path(me.data, name).unlink()
    for name in (COPY_FOLDER, OLD_FOLDER, "arbiter"):
        shutil.rmtree(Path(me.data, name), ignore_errors=True)
