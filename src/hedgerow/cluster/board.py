"""The board of a cluster. A question's parts are spread over the memory of a few nodes."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from typing import Any

import msgspec

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.config import Cluster, Node
from hedgerow.engine.answers import Board, Part
from hedgerow.errors import Unavailable

_HOLDERS = 8
_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.decode


class ClusterBoard:
    def __init__(self, cluster: Cluster, peers: Peers) -> None:
        self._cluster = cluster
        self._peers = peers

    async def tallies(self, question: str) -> dict[int, int]:
        holders = (node for node in self._holders(question) if not self._peers.is_suspect(node, "home"))
        asked = (self._ask([node], "tallies", (question,), {}) for node in holders)
        return {number: tally for found in await asyncio.gather(*asked) for number, tally in found.items()}

    async def get(self, question: str, number: int) -> Part | None:
        found = await self._ask(self._holders(question, number), "get", (question, number), None)
        return Part(*found) if found else None

    async def claim(self, question: str, number: int) -> bool:
        return bool(await self._ask(self._holders(question, number), "claim", (question, number), True))

    async def put(self, question: str, number: int, part: Part | None) -> None:
        await self._ask(self._holders(question, number), "put", (question, number, part), None)

    def _holders(self, question: str, number: int = 0) -> list[Node]:
        nodes = Peers.ranked(question, self._cluster.nodes)[:_HOLDERS]
        return nodes[number % len(nodes) :] + nodes[: number % len(nodes)]

    async def _ask(self, nodes: list[Node], method: str, arguments: tuple[Any, ...], otherwise: Any) -> Any:
        try:
            return _decode(await self._peers.first(nodes, "home", f"board-{method}", _encode(arguments)))
        except Unavailable:
            return otherwise


def board_handlers(board: Board) -> Mapping[str, Handler]:
    def serving(method: Callable[..., Awaitable[Any]], arguments: Any) -> Handler:
        async def handle(body: bytes) -> bytes:
            return _encode(await method(*_decode(body, type=arguments)))

        return handle

    return {
        "board-tallies": serving(board.tallies, tuple[str]),
        "board-get": serving(board.get, tuple[str, int]),
        "board-claim": serving(board.claim, tuple[str, int]),
        "board-put": serving(board.put, tuple[str, int, Part | None]),
    }
