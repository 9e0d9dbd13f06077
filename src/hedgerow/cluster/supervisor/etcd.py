"""The etcd process of one node, and connections to single members."""

import asyncio
import logging
import os
import tempfile
from asyncio.subprocess import PIPE, Process
from collections.abc import Mapping, Sequence
from contextlib import AbstractAsyncContextManager, suppress
from pathlib import Path
from typing import Literal, TypeAlias

import aiohttp
import msgspec

from hedgerow.cluster.config import Node
from hedgerow.cluster.etcd_version import find_etcd
from hedgerow.cluster.secrets import Secrets
from hedgerow.cluster.supervisor import children
from hedgerow.cluster.supervisor.audit import contradicts_itself
from hedgerow.cluster.supervisor.folder import Folder
from hedgerow.cluster.supervisor.tripwire import Tripwire
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd import MAX_REQUEST_BYTES, SUPERVISOR_PREFIX, EtcdRefs
from hedgerow.storage.etcd_channel import Channel, messages
from hedgerow.tls import ClientTls

ClientPort: TypeAlias = Literal["etcd", "journal"]
"""Workers know only the first. A member stays on the second until its contents have been checked."""

COMPACTION_S = 10

_FLAGS = (
    "--pre-vote",
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--snapshot-count=5000",
    "--max-wals=2",
    "--strict-reconfig-check=false",  # it blocks a rejoin while any member is down; our floor replaces it
    "--auto-compaction-mode=periodic",
    f"--auto-compaction-retention={COMPACTION_S}s",
    f"--quota-backend-bytes={8 << 30}",
    f"--max-request-bytes={MAX_REQUEST_BYTES + (1 << 20)}",
    "--client-cert-auth",
    "--peer-client-cert-auth",
    "--experimental-peer-skip-client-san-verification",  # a machine may send from any of its addresses
    "--enable-v2=false",
    "--logger=zap",
    "--log-outputs=stderr",
    "--log-level=error",
)
_HASH_S = 20.0
_ALIVE_S = 1.5
_PANIC_STATUS = 2

log = logging.getLogger(__name__)


def peer_url(node: Node) -> str:
    return f"https://{node.address('etcd_peer')}"


class Etcd:
    def __init__(self, me: Node, secrets: Secrets, folder: Folder) -> None:
        self._me = me
        self._folder = folder
        self._command = [
            find_etcd(),
            *_FLAGS,
            f"--name={me.zone}",
            f"--data-dir={folder.etcd}",
            f"--listen-peer-urls={self._listen_url(me.ports['etcd_peer'])}",
            f"--initial-advertise-peer-urls={peer_url(me)}",
            f"--advertise-client-urls=https://{me.address('etcd')}",
        ]
        for side in ("", "peer-"):
            self._command += [
                f"--{side}cert-file={secrets.certificate_path}",
                f"--{side}key-file={secrets.key_path}",
                f"--{side}trusted-ca-file={secrets.ca_path}",
            ]
        self._process: Process | None = None
        self._relay: asyncio.Task[None] | None = None
        self._tripwire: Tripwire | None = None
        self.copies = 0
        """How many databases it has taken from a leader."""
        self.refused_copy = False
        """Whether it was killed because one arrived while it was on the workers' port."""

    @property
    def running(self) -> bool:
        return self._process is not None and self._process.returncode is None

    @property
    def has_panicked(self) -> bool:
        """A damaged database ends it so. A port in use, or a kill for lack of memory, does not."""
        return self._process is not None and self._process.returncode == _PANIC_STATUS

    @property
    def pid(self) -> int:
        assert self._process, "it has been started"
        return self._process.pid

    async def start(
        self, port: ClientPort, peers: Mapping[str, str] | None = None, flag: str | None = None
    ) -> None:
        """Start from the folder as it is. A founder needs the name and peer URL of every member."""
        await self.stop()
        self.refused_copy = False
        self._folder.create_etcd()
        members = ",".join(
            f"{name}={url}" for name, url in (peers or {self._me.zone: peer_url(self._me)}).items()
        )
        command = [
            *self._command,
            f"--listen-client-urls={self._listen_url(self._me.ports[port])}",
            f"--initial-cluster={members}",
            flag or "--initial-cluster-state=existing",
        ]
        environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
        }
        # For 3.4. It is the default of 3.5, which ignores the variable but would refuse the flag.
        environment["ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE"] = "map"
        environment.setdefault("GOGC", "300")  # At Go's default, collecting takes a sixth of its time.
        environment["GOMAXPROCS"] = str(max(2, self._me.cores))
        self._process = await children.spawn(command, environment, stderr=PIPE)
        with suppress(ProcessLookupError):  # It has exited already, which its caller will see.
            self._tripwire = Tripwire(self._folder.snapshots, self._process.pid, lambda: self._may_copy(port))
        if self._process.stderr:
            self._relay = asyncio.create_task(_relay(self._process.stderr))

    async def stop(self, grace_s: float = 0) -> None:
        """With some grace, a leader first hands over, which spares the others an election."""
        if self._process:
            await children.end(self._process, grace_s)
        if self._tripwire:
            self._tripwire.close()

    async def exited(self) -> None:
        if self._process:
            await self._process.wait()

    def lost_files(self) -> set[str]:
        """The files that the process has open and that have been deleted, and its database if that is out of reach."""
        lost = set() if os.path.exists(self._folder.database) else {str(self._folder.database)}
        folder = f"{os.path.realpath(self._folder.etcd)}/"
        with suppress(OSError):  # The process may exit, or close a file, at any moment.
            for descriptor in Path(f"/proc/{self.pid}/fd").iterdir():
                with suppress(OSError):
                    path = os.readlink(descriptor)
                    if path.startswith(folder) and not descriptor.stat().st_nlink:
                        lost.add(path.removesuffix(" (deleted)"))
        return lost

    def _may_copy(self, port: ClientPort) -> bool:
        if port == "etcd":
            log.warning("the etcd member fell so far behind that it was sent the leader's database")
            self.refused_copy = True
            return False
        self._folder.mark_copy()
        self.copies += 1
        return True

    def _listen_url(self, port: int) -> str:
        host = self._me.listen_host()
        return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


async def _relay(errors: asyncio.StreamReader) -> None:
    """Copy etcd's errors into the node's log, without gRPC's warning about every abandoned call."""
    while chunk := await errors.read(1 << 16):
        lines = chunk.decode(errors="replace").splitlines()
        if kept := [line for line in lines if not line.startswith("WARNING: ")]:
            log.error("etcd: %s", "\n".join(kept))


class Hash(msgspec.Struct):
    hash: int = 0
    compact_revision: int = 0
    """Hashes can be compared only where this is equal."""


class Stamp(msgspec.Struct):
    """The latest write to a key, as one member has it."""

    value: bytes = b""
    mod_revision: int = 0


class Connections(AbstractAsyncContextManager["Connections"]):
    """A connection to each member alone, with no failover, under the supervisors' own keys."""

    def __init__(self, tls: ClientTls) -> None:
        self._tls = tls
        self._open: dict[str, EtcdRefs] = {}

    def to(self, node: Node, port: ClientPort = "etcd") -> EtcdRefs:
        url = f"https://{node.address(port)}"
        if url not in self._open:
            self._open[url] = EtcdRefs([url], self._tls, prefix=SUPERVISOR_PREFIX)
        return self._open[url]

    async def answering(self, nodes: Sequence[Node]) -> list[Node]:
        """Those whose members are on the workers' port, and answer promptly."""
        statuses = await asyncio.gather(*(self.to(node).gateway.status() for node in nodes))
        return [node for node, status in zip(nodes, statuses, strict=True) if status]

    async def peek(self, node: Node, key: str, port: ClientPort = "etcd") -> Stamp:
        """Read what the member has applied so far. It needs no quorum, and a learner answers too."""
        request = messages.RangeRequest(key=(SUPERVISOR_PREFIX + key).encode(), serializable=True)
        found = await self.to(node, port).gateway.call(request, repeatable=True)
        return Stamp(found.kvs[0].value, found.kvs[0].mod_revision) if found.kvs else Stamp()

    async def proves_damaged(self, node: Node, port: ClientPort) -> bool:
        """Fetch the member's database, and see whether it contradicts itself."""
        channel = Channel(f"https://{node.address(port)}", self._tls)
        try:
            with tempfile.TemporaryFile() as database:
                await channel.stream(
                    messages.SnapshotRequest(), lambda part: database.write(part.blob), _HASH_S
                )
                database.flush()
                return await asyncio.to_thread(contradicts_itself, database)
        except (Unavailable, OSError, ValueError) as error:
            raise Unavailable(f"{node.name} gave no copy of the refs: {error!r}") from None
        finally:
            await channel.close()

    async def hash(self, node: Node, revision: int) -> Hash | None:
        """The hash of a member's keys up to a revision, if it gives one."""
        async with aiohttp.ClientSession(peer_url(node), raise_for_status=True) as session:

            async def get(path: str, timeout_s: float, body: object = None) -> bytes:
                timeout = aiohttp.ClientTimeout(timeout_s)
                async with session.get(path, json=body, ssl=self._tls, timeout=timeout) as response:
                    return await response.read()

            hashing = asyncio.create_task(get("/members/hashkv", _HASH_S, {"revision": revision}))
            try:
                # Hashing may take long, and stalls the database. A member that is alive still tells its version.
                while not (await asyncio.wait([hashing], timeout=_ALIVE_S / 4))[0]:
                    await get("/version", _ALIVE_S)
                return msgspec.json.decode(hashing.result(), type=Hash)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                log.info("%s gave no hash of the refs: %r", node.name, error)
                return None
            finally:
                hashing.cancel()
                await asyncio.gather(hashing, return_exceptions=True)

    async def __aexit__(self, *_: object) -> None:
        for refs in self._open.values():
            await refs.close()
