"""What supervisors say to each other: JSON over HTTPS, open only to holders of a node certificate."""

import asyncio
import ssl
from collections.abc import Sequence
from contextlib import AbstractAsyncContextManager
from typing import TypeVar

import aiohttp
import msgspec

from hedgerow.api.hosts import NODE_PROTOCOL
from hedgerow.api.release import FIRST_VERSION
from hedgerow.cluster.calls.transports import Resolver
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable

T = TypeVar("T")

_PROMPT_S = 1.0
_USAGE_S = 2.0
RESTART = (
    "a restart, since its data folder was moved while in use,"
    " or deleted when it may have been copied or could not be spared"
)
"""What a node waits for whose processes may answer, but can store nothing."""


class Waiting(Exception):
    """Going on would not be safe. The message says what is being waited for."""


class OldCopy(msgspec.Struct):
    """What a member's folder of 0.3.0's etcd holds."""

    position: tuple[int, int] | None = None
    """The term and index of its log's last entry, unless the log is missing or damaged."""
    committed: int = 0
    """The index of the last entry that it knows to be committed."""
    revision: int | None = None
    """Set while an etcd serves its keys, with the whole log applied."""
    is_original: bool = True
    """False if its database had just come from another member, so that their being equal proves nothing."""
    flaw: str | None = None


class FoundingState(msgspec.Struct):
    may_found: bool
    is_upgrading: bool
    has_journal: bool
    is_done: bool
    old_copy: OldCopy | None
    is_new: bool = False
    """Whether neither its disk nor its secrets show that the cluster exists."""
    why_not: str | None = None
    """Why it may not found a cluster, though it is new."""


class Waiver(msgspec.Struct, frozen=True):
    """The body of `POST /waiver`: what an operator lets the founding do without, for a few seconds."""

    without: frozenset[str] = frozenset()
    salvage: bool = False
    permit: bool = False


class Status(msgspec.Struct):
    """The answer to `GET /status`. Every release reads the fields up to `protocol`."""

    name: str
    pid: int
    joined: bool
    """Whether the node's folder has ever been part of the running cluster."""
    restarts: dict[str, int]
    """How often the workers of each role have been started again."""
    protocol: int = 1
    waiting_for: str | None = None
    founding: FoundingState | None = None
    is_voter: bool | None = None
    """Whether its member of the journal counts in quorums, under a leader. None if it has no member."""
    file: str | None = None
    """The digest of the founders in its cluster file."""
    bucket: str | None = None
    """Where it keeps the objects. It says so before it asks the others, which may be starting too."""
    disk_seconds: float = 0
    """The longest that its disk has lately kept a small write waiting."""
    endpoint: str | None = None
    serial: str = ""
    map_origin: str = ""
    map_version: int = 0
    voters_term: int = 0
    can_code: bool = True
    marked: str | None = None
    """The id of the machine whose folder it had as it started."""
    was_deleted: bool = False
    """Whether its data folder has been deleted or emptied since then."""
    release: str | None = None
    cluster_version: str = FIRST_VERSION
    """That of its map."""

    def wrong_release(self) -> str | None:
        """What the cluster waits for, if this node cannot work with ours."""
        if self.protocol == NODE_PROTOCOL:
            return None
        age = "an earlier" if self.protocol < NODE_PROTOCOL else "a later"
        return f"every node to run the same release of hedgerow: {self.name} runs {age} one"


class Usage(msgspec.Struct):
    """The answer to `GET /usage`."""

    cpu_by_role: dict[str, float]
    rss_bytes: int
    written_bytes: int
    index_bytes: int
    disk_free_bytes: int
    disk_total_bytes: int
    sent: dict[str, int]
    """TCP `packets` and `bytes` to anyone. `sends` and `round_trips` to the cluster's other processes."""
    stopped: list[str]
    """The roles that lack a process, or have one that is paused."""


class Supervisors(AbstractAsyncContextManager["Supervisors"]):
    def __init__(self, ssl_context: ssl.SSLContext, patience_s: float = 0) -> None:
        """If nobody answers promptly, it may be the caller that is slow. It then waits for `patience_s`."""
        self._patience_s = patience_s
        connector = aiohttp.TCPConnector(ssl=ssl_context, limit=0, resolver=Resolver())
        self._session = aiohttp.ClientSession(connector=connector)

    async def status(self, node: Node, timeout_s: float = _PROMPT_S) -> Status | None:
        """None if the node does not answer promptly."""
        try:
            return await self._call(node, "status", None, Status, timeout_s)
        except Unavailable:
            return None

    async def own_status(self, node: Node, timeout_s: float = _PROMPT_S) -> Status | None:
        """None, too, if another machine has taken its address."""
        status = await self.status(node, timeout_s)
        return status if status and status.serial == node.serial else None

    async def statuses(self, nodes: Sequence[Node]) -> list[Status | None]:
        found = await asyncio.gather(*(self.status(node) for node in nodes))
        if any(found) or not self._patience_s:
            return found
        return await asyncio.gather(*(self.status(node, self._patience_s) for node in nodes))

    async def usage(self, node: Node) -> Usage:
        return await self._call(node, "usage", None, Usage, _USAGE_S)

    async def map(self, node: Node) -> Map:
        return await self._call(node, "map", None, Map, _USAGE_S + self._patience_s)

    async def tell(self, node: Node, map: Map) -> None:
        await self._call(node, "map", map, type(None), _USAGE_S)

    async def waive(self, node: Node, waiver: Waiver) -> None:
        await self._call(node, "waiver", waiver, type(None), _USAGE_S)

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    async def _call(self, node: Node, path: str, body: object, reply: type[T], timeout_s: float) -> T:
        url = f"https://{node.address('supervisor')}/{path}"
        method, data = ("GET", None) if body is None else ("POST", msgspec.json.encode(body))
        try:
            async with asyncio.timeout(timeout_s), self._session.request(method, url, data=data) as response:
                content = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise Unavailable(f"the supervisor of {node.name} does not answer: {error!r}") from None
        if response.status != 200:
            raise Unavailable(f"the supervisor of {node.name} refused: {content.decode(errors='replace')}")
        try:
            return msgspec.json.decode(content, type=reply)
        except msgspec.ValidationError as error:
            raise Unavailable(f"the supervisor of {node.name} runs another release: {error}") from None
