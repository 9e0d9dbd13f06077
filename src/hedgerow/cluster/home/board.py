"""The board of a cluster. A question's parts are spread over the memory of a few nodes."""

import asyncio
from collections.abc import Mapping
from typing import TypeVar

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.settings.config import Node
from hedgerow.engine.coordination.answers import Board, Part
from hedgerow.errors import Unavailable

_HOLDERS = 8
_TALLIES = Method[str, dict[int, int]]("home", "board-tallies")
_GET = Method[tuple[str, int], Part | None]("home", "board-get")
_CLAIM = Method[tuple[str, int], bool]("home", "board-claim")
_PUT = Method[tuple[str, int, Part | None], None]("home", "board-put")

R = TypeVar("R")
T = TypeVar("T")


class ClusterBoard:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers

    async def tallies(self, question: str) -> dict[int, int]:
        holders = (node for node in self._holders(question) if not self._peers.is_suspect(node, "home"))
        asked = (self._ask([node], _TALLIES, question, {}) for node in holders)
        return {number: tally for found in await asyncio.gather(*asked) for number, tally in found.items()}

    async def get(self, question: str, number: int) -> Part | None:
        return await self._ask(self._holders(question, number), _GET, (question, number), None)

    async def claim(self, question: str, number: int) -> bool:
        return await self._ask(self._holders(question, number), _CLAIM, (question, number), True)

    async def put(self, question: str, number: int, part: Part | None) -> None:
        await self._ask(self._holders(question, number), _PUT, (question, number, part), None)

    def _holders(self, question: str, number: int = 0) -> list[Node]:
        nodes = Peers.ranked(question, self._peers.live.active())[:_HOLDERS]
        return nodes[number % len(nodes) :] + nodes[: number % len(nodes)]

    async def _ask(self, nodes: list[Node], method: Method[R, T], request: R, otherwise: T) -> T:
        try:
            return await method.first(self._peers, nodes, request)
        except Unavailable:
            return otherwise


def board_handlers(board: Board) -> Mapping[str, Handler]:
    return {
        **_TALLIES.served_by(board.tallies),
        **_GET.served_by(lambda request: board.get(*request)),
        **_CLAIM.served_by(lambda request: board.claim(*request)),
        **_PUT.served_by(lambda request: board.put(*request)),
    }
