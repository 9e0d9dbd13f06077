"""Serves a copy of this member's folder of 0.3.0's etcd, as a cluster of one."""

import asyncio
import logging
import shutil
from contextlib import suppress
from pathlib import Path

from hedgerow.cluster.node.migration import damage, dump, wal
from hedgerow.cluster.node.migration.etcd_client import Client
from hedgerow.cluster.node.migration.etcd_process import EtcdProcess
from hedgerow.cluster.node.migration.etcd_version import find_etcd
from hedgerow.cluster.node.protocol import OldCopy
from hedgerow.cluster.settings.config import Node
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import InvalidInput, Unavailable

OLD_FOLDER = "etcd"
COPY_FOLDER = "etcd-copy"

_FLAGS = (
    "--force-new-cluster",
    "--listen-peer-urls=https://127.0.0.1:0",  # out of the other copies' reach
    "--unsafe-no-fsync",
    "--heartbeat-interval=20",
    "--election-timeout=100",
    f"--quota-backend-bytes={8 << 30}",
)
_OPEN_S = 600.0
_POLL_S = 0.05
_RETRY_S = 5.0

logger = logging.getLogger(__name__)


class OpenCopy:
    def __init__(self, me: Node, secrets: Secrets) -> None:
        self.report: OldCopy | None = None
        self._secrets = secrets
        self._original, self._copy = Path(me.data, OLD_FOLDER), Path(me.data, COPY_FOLDER)
        self._process = EtcdProcess(me, secrets)

    async def serve(self) -> None:
        """Runs until cancelled. A copy that fails to open is tried again: the cause may pass, as a full disk does."""
        try:
            while True:
                report = OldCopy(is_original=not (self._original / "member/unchecked-copy").exists())
                try:
                    await self._open(report)
                except (wal.Damaged, InvalidInput, Unavailable, OSError) as error:
                    report.flaw = str(error)
                if report.flaw and report != self.report:
                    logger.warning("this node's copy of the refs of 0.3.0 is of no use: %s", report.flaw)
                self.report = report
                if report.revision:
                    await self._process.exited()
                    self.report = None
                await self._process.stop()
                await asyncio.sleep(_RETRY_S)
        finally:
            self.report = None
            await self._process.stop()

    async def _open(self, report: OldCopy) -> None:
        log = await asyncio.to_thread(wal.read_log, self._original)
        report.position, report.committed = log.position, log.committed
        if not log.position[1]:
            raise Unavailable("it was rejoining")
        program = await asyncio.to_thread(find_etcd)
        if not await asyncio.to_thread(self._make_copy, log):
            report.flaw = "its database is damaged"
        await self._process.start(program, self._copy, *_FLAGS)
        async with Client(self._secrets.client_context(), dump.TIMEOUT_S) as client:
            with suppress(TimeoutError):
                async with asyncio.timeout(_OPEN_S):
                    while self._process.is_running and not report.revision:
                        with suppress(Unavailable):
                            report.revision = (
                                await client.range(self._process.url, key=b"\0")
                            ).header.revision
                        await asyncio.sleep(_POLL_S)
        if not report.revision:
            raise Unavailable(f"etcd does not open it: {self._process.last_words or 'it gives no reason'}")

    def _make_copy(self, log: wal.Log) -> bool:
        """Returns whether its database shows no damage."""
        shutil.rmtree(self._copy, ignore_errors=True)
        shutil.copytree(self._original, self._copy, ignore=shutil.ignore_patterns("*.tmp"))
        # etcd drops what it does not know to be committed, and another member may have acknowledged that.
        wal.commit(self._copy, log.position[1])
        return not any(map(damage.contradicts_itself, self._copy.glob("member/snap/*db")))
