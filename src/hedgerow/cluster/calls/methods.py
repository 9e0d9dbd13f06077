"""A typed call between nodes. It is declared once, and both its caller and its handler are checked against that."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import cached_property
from typing import Any, Generic, TypeVar, get_args

from msgspec import ValidationError, msgpack

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.settings.config import Node, Role
from hedgerow.errors import Unavailable

Request = TypeVar("Request")
Answer = TypeVar("Answer")


class Method(Generic[Request, Answer]):
    """Such as `Method[int, list[str]]("blobs", "names")`. The request and the answer travel as MessagePack."""

    __orig_class__: Any
    """Python sets this to the class with its type arguments, after `__init__`."""

    def __init__(self, role: Role, name: str) -> None:
        self._role = role
        self._name = name

    @cached_property
    def _requests(self) -> msgpack.Decoder[Request]:
        return msgpack.Decoder(get_args(self.__orig_class__)[0])

    @cached_property
    def _answers(self) -> msgpack.Decoder[Answer]:
        return msgpack.Decoder(get_args(self.__orig_class__)[1])

    @property
    def name(self) -> str:
        return self._name

    def request_in(self, body: bytes) -> Request:
        return self._requests.decode(body)

    def answer_in(self, body: bytes) -> Answer:
        try:
            return self._answers.decode(body)
        except ValidationError as error:
            raise Unavailable(f"this release cannot honour an answer to {self._name}: {error}") from None

    async def call(self, peers: Peers, node: Node, request: Request) -> Answer:
        return self.answer_in(await peers.call(node, self._role, self._name, msgpack.encode(request)))

    async def first(
        self, peers: Peers, nodes: Sequence[Node], request: Request, hedge_after: float | None = None
    ) -> Answer:
        """The answer of the first node that gives one, as in `Peers.first`."""
        body = msgpack.encode(request)
        return self.answer_in(await peers.first(nodes, self._role, self._name, body, hedge_after))

    async def each(self, peers: Peers, nodes: Sequence[Node], request: Request) -> dict[str, Answer]:
        """The answers of the nodes that can be reached, by id."""
        answers: dict[str, Answer] = {}

        async def ask(node: Node) -> None:
            with suppress(Unavailable):
                answers[node.id] = await self.call(peers, node, request)

        await asyncio.gather(*map(ask, nodes))
        return answers

    def served_by(self, function: Callable[[Request], Awaitable[Answer]]) -> dict[str, Handler]:
        """An entry for a role's handlers."""

        async def handle(body: bytes) -> bytes:
            return msgpack.encode(await function(self._requests.decode(body)))

        return {self._name: handle}
