"""Serves each member's copy of the refs of release 0.3.0, and chooses the one to migrate.

Every acknowledged write is in the logs of a majority of the zones. So if the old, empty and damaged folders are a
minority, the best log holds them all. Where the copies show that they are not a minority, nothing is chosen.

etcd's database has no checksums, and a damaged member may have judged a guard otherwise than the rest. Two members are
not damaged alike, so one that differs from two that agree counts as damaged.
"""

import asyncio
import logging
import shutil
import ssl
from contextlib import suppress
from itertools import combinations
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from hedgerow.cluster.node.migration import dump, etcd_files
from hedgerow.cluster.node.migration.dump import Dump
from hedgerow.cluster.node.migration.etcd import Client, EtcdProcess, find_etcd, url_of
from hedgerow.cluster.node.protocol import OldCopy, Waiting
from hedgerow.cluster.settings.config import Node
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import InvalidInput, Unavailable

logger = logging.getLogger(__name__)


# ------------------------------------------------------------------------------------------------------------
# Chooses among the members' copies of 0.3.0's refs.

_COMPACTED = "required revision has been compacted"


class _Digest(NamedTuple):
    last_transactions: list[bytes]
    keys: bytes


async def read_best(copies: dict[Node, OldCopy], quorum: int, salvage: bool, tls: ssl.SSLContext) -> Dump:
    """With `salvage`, it takes the best that there is where it would otherwise raise `Waiting`."""
    served = {node: copy.revision for node, copy in copies.items() if copy.revision}
    ranked = sorted(served, key=lambda node: copies[node].position or (0, 0), reverse=True)
    sound = [node for node in ranked if not copies[node].flaw]
    async with Client(tls, dump.TIMEOUT_S) as client:
        outvoted, rivals = await _Comparer(client, {node: copies[node] for node in sound}).judge()
        best = next((node for node in sound if node not in outvoted), None)
        if salvage:
            best = best or next(iter(ranked), None)
        elif best and rivals:
            names = " and ".join(sorted(node.name for node in (best, *rivals)))
            raise Waiting(f"a way to tell which copy of 0.3.0's refs is damaged: those on {names} differ")
        if best is None or not (salvage or _has_every_write(copies[best], list(copies.values()), quorum)):
            flaws = [
                f"{node.name}: {copy.flaw or ('it differs from two others' if node in outvoted else 'intact')}"
                for node, copy in copies.items()
            ]
            raise Waiting(
                f"{quorum} nodes with an intact and current copy of 0.3.0's refs ({'; '.join(flaws)}); "
                "put the original disks back"
            )
        return await dump.read(client, url_of(best), served[best])


def _has_every_write(best: OldCopy, copies: list[OldCopy], quorum: int) -> bool:
    """Whether its log is as good as those of a majority. A log counts even if the database beside it is lost."""
    assert best.position
    ahead = [copy for copy in copies if copy.position and copy.position > best.position]
    intact = sum(copy.position is not None for copy in copies)
    return intact - len(ahead) >= quorum and all(copy.committed <= best.position[1] for copy in ahead)


class _Comparer:
    def __init__(self, client: Client, copies: dict[Node, OldCopy]) -> None:
        """`copies` has the best log first."""
        self._client = client
        self._copies = copies
        self._digests: dict[tuple[Node, int], _Digest | None] = {}

    async def judge(self) -> tuple[set[Node], set[Node]]:
        """Those that two others contradict, and those others that contradict the best of the rest."""
        agreed: list[set[Node]] = []
        rivals: dict[Node, set[Node]] = {node: set() for node in self._copies}
        for ahead, behind in combinations(self._copies, 2):
            are_alike = await self._are_alike(ahead, behind)
            first, second = self._copies[ahead], self._copies[behind]
            if are_alike and first.is_original and second.is_original:
                if ahead == next(iter(self._copies)) and first.position == second.position:
                    return set(), set()
                agreed.append({ahead, behind})
            elif are_alike is False:
                rivals[ahead].add(behind)
                rivals[behind].add(ahead)
        outvoted = {node for node in rivals if any(pair <= rivals[node] for pair in agreed)}
        best = next((node for node in rivals if node not in outvoted), None)
        return outvoted, rivals[best] - outvoted if best else set()

    async def _are_alike(self, ahead: Node, behind: Node) -> bool | None:
        """Whether they hold the same at the last revision that both have. None if they cannot be compared."""
        first, second = self._copies[ahead], self._copies[behind]
        assert first.position and first.revision and second.position and second.revision
        # Otherwise the second may be a deposed leader, whose last entries nobody else has.
        is_prefix = second.position[0] == first.position[0] or second.committed >= second.position[1]
        # An entry makes one revision at most. A database that has lost its place in the log skips or repeats some.
        if is_prefix and not 0 <= first.revision - second.revision <= first.position[1] - second.position[1]:
            return False
        revision = min(first.revision, second.revision)
        if not (ours := await self._digest(ahead, revision)) or not (
            theirs := await self._digest(behind, revision)
        ):
            return None
        return ours == theirs if is_prefix or ours.last_transactions == theirs.last_transactions else None

    async def _digest(self, node: Node, revision: int) -> _Digest | None:
        """None if that revision has been compacted."""
        if (node, revision) not in self._digests:
            try:
                verdicts = [
                    await self._client.range(url_of(node), key=key, revision=revision)
                    for key in dump.VERDICTS
                ]
                keys = xxhash.xxh3_128()
                async for pair in dump.pairs(self._client, url_of(node), revision):
                    keys.update(msgspec.msgpack.encode(pair))
                nonces = [pair.value[:-1] for found in verdicts for pair in found.kvs]
                self._digests[node, revision] = _Digest(nonces, keys.digest())
            except Unavailable as error:
                if _COMPACTED not in str(error):
                    raise
                self._digests[node, revision] = None
        return self._digests[node, revision]


# ------------------------------------------------------------------------------------------------------------
# Serves a copy of this member's folder of 0.3.0's etcd, as a cluster of one.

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
                except (etcd_files.Damaged, InvalidInput, Unavailable, OSError) as error:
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
        log = await asyncio.to_thread(etcd_files.read_log, self._original)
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

    def _make_copy(self, log: etcd_files.Log) -> bool:
        """Returns whether its database shows no damage."""
        shutil.rmtree(self._copy, ignore_errors=True)
        shutil.copytree(self._original, self._copy, ignore=shutil.ignore_patterns("*.tmp"))
        # etcd drops what it does not know to be committed, and another member may have acknowledged that.
        etcd_files.commit(self._copy, log.position[1])
        return not any(map(etcd_files.contradicts_itself, self._copy.glob("member/snap/*db")))
