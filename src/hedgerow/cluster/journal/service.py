"""What a member of the journal answers to its callers, in other processes and in its own."""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec import msgpack

from hedgerow.cluster.calls.serving import Handler, Hint, Prompt, Reply
from hedgerow.cluster.journal.protocol import HOLD_SECONDS, NOT_LEADING
from hedgerow.cluster.journal.runner import Runner
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.metadata.election import Order
from hedgerow.metadata.key_map import KeyMap
from hedgerow.metadata.member import FAILED
from hedgerow.storage.objects import NAME_LENGTH
from hedgerow.storage.refs import REIGN, Entry, Guard

_LOST = "the leader of the refs has lost its majority"

_encode = msgpack.encode
_REF = msgpack.Decoder(records.Ref)
_KEYS = msgpack.Decoder(list[str])
_RANGE = msgpack.Decoder(tuple[str, str, int])
_TRANSACTION = msgpack.Decoder(tuple[dict[str, Guard], dict[str, bytes | None]])


class Service:
    def __init__(self, runner: Runner, queues: Callable[[], dict[str, int]]) -> None:
        self._runner = runner
        self._member = runner.member
        self._queues = queues

    def handlers(self) -> Mapping[str, Handler]:
        own = {"leads": self._leads, "status": self._status, "allow": self._allow}
        return {**own, **self._runner.transfers.handlers()}

    def hints(self) -> Mapping[str, Hint]:
        return {"letter": self._runner.on_letter}

    def prompts(self) -> Mapping[str, Prompt]:
        refs = {"get": self._get, "scan": self._scan, "commit": self._commit}
        return {**refs, "alive": _alive, "greeting": self._greeting, "leader": self._leader}

    def _leader(self, _: bytes, reply: Reply) -> None:
        reply(_encode(self._runner.leader()))

    def _greeting(self, body: bytes, reply: Reply) -> None:
        self._runner.on_greeting(body)
        reply(b"")

    def _get(self, body: bytes, reply: Reply) -> None:
        keys = _KEYS.decode(body)
        if REIGN in keys and self._member.is_serving:
            reply(_encode(self._member.peek(list(map(self._expand, keys)))))
        else:
            self._read(lambda table: table.get(keys), reply)

    def _expand(self, key: str) -> str:
        """The key that a `HEAD_PACK` stands for now. Any other stands for itself."""
        if not key.startswith(records.HEAD_PACK):
            return key
        ref, _ = self._member.table.rows.get(records.REF + key.removeprefix(records.HEAD_PACK), (b"", 0))
        return records.PACK + _REF.decode(ref).head[:NAME_LENGTH] if ref else key

    def _scan(self, body: bytes, reply: Reply) -> None:
        bounds = _RANGE.decode(body)
        self._read(lambda table: table.scan(*bounds), reply)

    def _read(self, look: Callable[[KeyMap], object], reply: Reply) -> None:
        if not self._member.is_serving:
            return reply(NOT_LEADING)
        self._member.read(look, partial(_answer, reply))
        self._runner.wake()

    def _commit(self, body: bytes, reply: Reply) -> None:
        if not self._member.is_serving:
            return reply(NOT_LEADING)
        self._member.commit(*_TRANSACTION.decode(body), partial(_answer, reply))
        self._runner.wake()

    async def _leads(self, _: bytes) -> bytes:
        """A read confirms it, since a deposed leader may not know yet."""
        with suppress(TimeoutError, Unavailable):
            async with asyncio.timeout(HOLD_SECONDS):
                await self._runner.serving.wait()
            if self._member.is_serving:
                await _ask(self._runner, self._member.read, lambda _: None)
                return b"yes"
        return NOT_LEADING

    async def _status(self, _: bytes) -> bytes:
        return _encode(self._runner.status(self._queues()))

    async def _allow(self, body: bytes) -> bytes:
        self._runner.allow(msgpack.decode(body, type=Order))
        return b""


def _alive(_: bytes, reply: Reply) -> None:
    reply(b"")


def _answer(reply: Reply, result: object) -> None:
    reply(Unavailable(_LOST) if result is FAILED else _encode(result))


class FollowerRefs:
    """What a voter has seen committed. It is true of some moment, which may be long past."""

    def __init__(self, runner: Runner) -> None:
        self._member = runner.member

    async def get(self, *keys: str) -> list[Entry | None]:
        return [row and Entry(*row) for row in self._table().get(keys)]

    async def scan(self, start: str, end: str, limit: int) -> list[tuple[str, Entry]]:
        return [(key, Entry(*row)) for key, row in self._table().scan(start, end, limit)]

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        raise Unavailable("only the leader commits")

    def _table(self) -> KeyMap:
        if not self._member.replica.is_voter:
            raise Unavailable("this journal has not caught up")
        return self._member.table


class LeaderRefs(FollowerRefs):
    """The refs for the homes in the leader's own process. They fail once their reign has ended.

    Reads come straight from the table, and so may be stale if the leader has just been deposed. That does for a home:
    its answer either follows a commit, which confirms them, or says what stays true, or sends the caller to read again.
    """

    def __init__(self, runner: Runner) -> None:
        super().__init__(runner)
        self._runner = runner
        self._reign = runner.member.replica.reign

    @property
    def is_current(self) -> bool:
        return self._member.is_serving and self._member.replica.reign == self._reign

    async def get(self, *keys: str) -> list[Entry | None]:
        self._check()
        return [row and Entry(*row) for row in self._member.peek(keys)]

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        self._check()
        revision: int | None = await _ask(self._runner, self._member.commit, guards, dict(changes))
        return revision

    def _check(self) -> None:
        if not self.is_current:
            raise Unavailable(_LOST)


async def _ask(runner: Runner, method: Callable[..., None], *request: object) -> Any:
    answer: asyncio.Future[Any] = asyncio.get_running_loop().create_future()

    def settle(result: object) -> None:
        if not answer.done():
            answer.set_result(result)

    method(*request, settle)
    runner.wake()
    if (result := await answer) is FAILED:
        raise Unavailable(_LOST)
    return result
