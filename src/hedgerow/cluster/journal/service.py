"""What a member of the journal answers to its callers."""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from itertools import starmap

from msgspec import Raw, msgpack

from hedgerow.cluster.calls.connectivity import ALIVE
from hedgerow.cluster.calls.serving import Handler, Hint, Prompt, Reply
from hedgerow.cluster.journal import protocol, suspend_detector
from hedgerow.cluster.journal.consensus.election import Order
from hedgerow.cluster.journal.consensus.key_map import PAGE_ROWS, KeyMap, View
from hedgerow.cluster.journal.consensus.member import FAILED
from hedgerow.cluster.journal.protocol import COMMIT, GET, HOLD_SECONDS, LEADS, NOT_LEADING, SCAN, Status
from hedgerow.cluster.journal.runner import Runner
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.storage.objects import NAME_LENGTH, Bytes
from hedgerow.storage.refs import LEADER_TERM, Guard
from hedgerow.util.tasks import spawn

_LOST = "the leader of the refs has lost its majority"

_PAGES_A_TURN = 16
"""A scan encodes so many pages in one turn of the loop. That is under a millisecond's work, or a few if the values are
large."""
_ARRAY_32 = b"\xdd"
"""How an array starts in MessagePack, before its length."""

_encode = msgpack.encode
_TRANSACTIONS = msgpack.Decoder(tuple[float, list[tuple[dict[str, Guard], dict[str, bytes | None]]]])
_REF = msgpack.Decoder(records.Ref)


class Service:
    def __init__(self, runner: Runner) -> None:
        self._runner = runner
        self._member = runner.member

    def handlers(self) -> Mapping[str, Handler]:
        return {
            LEADS.name: self._leads,
            **ALIVE.served_by(lambda _: asyncio.sleep(0)),
            **protocol.LEADER.served_by(self._leader),
            **protocol.STATUS.served_by(self._status),
            **protocol.ALLOW.served_by(self._allow),
            **self._runner.transfers.handlers(),
            **suspend_detector.clock_handlers(),
        }

    def hints(self) -> Mapping[str, Hint]:
        return {protocol.LETTER: self._runner.on_letter}

    def prompts(self) -> Mapping[str, Prompt]:
        return {protocol.HEARS: self._hears} | suspend_detector.punctual(
            {
                GET.name: self._get,
                SCAN.name: self._scan,
                COMMIT.name: self._commit,
                protocol.VOTING.name: self._voting,
            }
        )

    async def _leader(self, _: None) -> Node | None:
        return self._runner.leader()

    def _hears(self, _: bytes, reply: Reply) -> None:
        reply((self._member.replica.heard_leader() or "").encode())

    def _voting(self, _: bytes, reply: Reply) -> None:
        self._read(lambda _: self._runner.membership.voting(), reply)

    def _get(self, body: bytes, reply: Reply) -> None:
        keys = GET.request_in(body)
        if LEADER_TERM in keys and self._member.is_serving:
            reply(_encode(self._member.peek(list(map(self._expand, keys)))))
        else:
            self._read(lambda table: list(map(table.get, keys)), reply)

    def _expand(self, key: str) -> str:
        """The key that a `HEAD_PACK` stands for now. Any other stands for itself."""
        if not key.startswith(records.HEAD_PACK):
            return key
        ref, _ = self._member.table.get(records.REF + key.removeprefix(records.HEAD_PACK)) or (b"", 0)
        return records.PACK + _REF.decode(ref).head[:NAME_LENGTH] if ref else key

    def _scan(self, body: bytes, reply: Reply) -> None:
        start, end, limit, most_bytes = SCAN.request_in(body)
        if limit <= PAGE_ROWS or not self._member.is_serving:
            return self._read(
                lambda it: list(map(Raw, it.view(start, end, limit, most_bytes).encoded())), reply
            )
        self._member.read(
            lambda table: table.view(start, end, limit, most_bytes),
            lambda it: spawn(_answer_in_pages(reply, it)),
        )
        self._runner.wake()

    def _read(self, look: Callable[[KeyMap], object], reply: Reply) -> None:
        if not self._member.is_serving:
            return reply(NOT_LEADING)
        self._member.read(look, partial(answer, reply))
        self._runner.wake()

    def _commit(self, body: bytes, reply: Reply) -> None:
        if not self._member.is_serving:
            return reply(NOT_LEADING)
        age_seconds, transactions = _TRANSACTIONS.decode(body)
        self._runner.beat.note(len(transactions), age_seconds)
        verdicts = list(starmap(self._member.decide, transactions))
        self._member.tell(list_answerer(self._runner, reply), verdicts, len(verdicts))
        self._runner.wake()

    async def _leads(self, body: bytes) -> bytes:
        """Answer whether this member leads. A read must confirm that, since a deposed leader may not know yet."""
        with suppress(TimeoutError):
            async with asyncio.timeout(HOLD_SECONDS):
                await self._runner.serving.wait()
        answers: asyncio.Queue[object] = asyncio.Queue()
        last = LEADS.request_in(body)
        self._read(lambda _: self._runner.membership.lead(last), answers.put_nowait)
        return given if isinstance(given := await answers.get(), bytes) else NOT_LEADING

    async def _status(self, _: None) -> Status:
        return self._runner.status()

    async def _allow(self, order: Order) -> None:
        self._runner.allow(order)


async def _answer_in_pages(reply: Reply, view: object) -> None:
    """Answer a long scan a few pages at a time, so that other calls are served meanwhile. The pages are never
    joined."""
    if not isinstance(view, View):
        return answer(reply, view)
    pages: list[Bytes] = []
    for page in view.encoded():
        pages.append(page)
        if not len(pages) % _PAGES_A_TURN:
            await asyncio.sleep(0)
    reply([_ARRAY_32 + len(pages).to_bytes(4), *pages])


def list_answerer(runner: Runner, reply: Reply) -> Callable[[object], None]:
    """Call it as the list arrives."""
    spare_seconds = runner.beat.next_seconds()
    return lambda it: answer(reply, it if it is FAILED else (it, runner.beat.pace(spare_seconds)))


def answer(reply: Reply, result: object) -> None:
    reply(Unavailable(_LOST) if result is FAILED else _encode(result))
