"""What supervisors say to each other: JSON over HTTPS, open only to holders of a node certificate."""

import asyncio
import ssl
from collections.abc import Sequence
from contextlib import AbstractAsyncContextManager
from typing import Literal, TypeAlias, TypeVar

import aiohttp
import msgspec

from hedgerow.cluster.config import Node
from hedgerow.cluster.supervisor.wal import Identity, Log
from hedgerow.errors import Unavailable

State: TypeAlias = Literal["stopped", "joining", "trial", "serving"]
Action: TypeAlias = Literal["confirm", "found", "blank", "try", "salvage", "open", "release"]
T = TypeVar("T")

_STATUS_S = 1.0
_USAGE_S = 2.0
_ORDER_S = 60.0


class Waiting(Exception):
    """Going on would not be safe. The message says what is being waited for."""


class Disputed(Waiting):
    """The running members differ, and nothing shows which of them is right."""

    def __init__(self, copies: str, can_testify: bool) -> None:
        super().__init__(f"a way to tell which copy of the refs is damaged: {copies}")
        self.can_testify = can_testify
        """Whether this node's stopped member might show it, in a cold start."""


class Checks(msgspec.Struct):
    """Requests to compare the members, by the revisions at which they were written. Each means damage somewhere."""

    asked: int = 0
    """The latest that the member has seen."""
    passed: int | None = 0
    """The latest after which it equalled another member. None if it has differed from one since, or lost files."""


class Status(msgspec.Struct):
    """The answer to `GET /status`."""

    name: str
    pid: int
    joined: bool
    """Whether the node's folder has ever been part of the running cluster."""
    restarts: dict[str, int]
    """How often the workers of each role have been started again."""
    refs: State | None = None
    """The state of the node's etcd member, if it has one."""
    has_leader: bool = False
    waiting_for: str | None = None
    unchecked_copy: bool = False
    """Whether the member's database came from another's, so that their being equal proves nothing."""
    checks: Checks | None = None


class Usage(msgspec.Struct):
    """The answer to `GET /usage`."""

    cpu_by_role: dict[str, float]
    rss_bytes: int
    written_bytes: int
    index_bytes: int
    disk_free_bytes: int
    disk_total_bytes: int


class Report(msgspec.Struct):
    """The answer to `POST /hold`, which stops the member. It stays stopped but for orders under `nonce`."""

    nonce: str
    zone: str
    may_found: bool
    log: Log | None
    joined: bool = False


class Order(msgspec.Struct):
    """The body of `POST /order`. It is refused once the member has been held again, or has moved on."""

    nonce: str
    action: Action
    identity: Identity | None = None
    """For `blank`: whose empty log replaces the member's folder."""


class Supervisors(AbstractAsyncContextManager["Supervisors"]):
    def __init__(self, ssl_context: ssl.SSLContext) -> None:
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=ssl_context, limit=0))

    async def status(self, node: Node) -> Status | None:
        """None if the node does not answer promptly."""
        try:
            return await self._call(node, "status", None, Status, _STATUS_S)
        except Unavailable:
            return None

    async def statuses(self, nodes: Sequence[Node]) -> list[Status | None]:
        return await asyncio.gather(*map(self.status, nodes))

    async def usage(self, node: Node) -> Usage:
        return await self._call(node, "usage", None, Usage, _USAGE_S)

    async def hold(self, node: Node) -> Report:
        return await self._call(node, "hold", b"", Report, _ORDER_S)

    async def order(self, node: Node, order: Order) -> None:
        await self._call(node, "order", msgspec.json.encode(order), type(None), _ORDER_S)

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    async def _call(self, node: Node, path: str, body: bytes | None, reply: type[T], timeout_s: float) -> T:
        url = f"https://{node.address('supervisor')}/{path}"
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._session.request("GET" if body is None else "POST", url, data=body) as response,
            ):
                content = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise Unavailable(f"the supervisor of {node.name} does not answer: {error!r}") from None
        if response.status != 200:
            raise Unavailable(f"the supervisor of {node.name} refused: {content.decode(errors='replace')}")
        return msgspec.json.decode(content, type=reply)
