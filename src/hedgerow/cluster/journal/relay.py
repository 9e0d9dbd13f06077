"""While the journal is busy, fronts reach the leader through their node's home, which sends their calls together.

A message costs the leader far more than the call in it, and one front seldom has two calls to send at once. So the
home sends all that has come since the last were answered. The slower the leader, the more calls share a message.
It holds no state, and a call that it loses is as one that the network loses. See journal/relays.md.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from time import monotonic
from typing import NamedTuple, TypeAlias

from msgspec import Raw, msgpack

from hedgerow.cluster.calls.frames import Body
from hedgerow.cluster.calls.methods import Answer, Request
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Prompt, Reply
from hedgerow.cluster.journal.client import ATTEMPTS, JournalRefs
from hedgerow.cluster.journal.log_calls import APPEND
from hedgerow.cluster.journal.protocol import COMMIT, GET, NOT_LEADING, LeaderMethod
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import REIGN
from hedgerow.util.tasks import spawn

BUSY_TRANSACTIONS_A_SECOND = 3000
"""About 800 cycles. Below it, a relay would only add a hop."""
_SAMPLE_SECONDS = 0.5
_MOST_CALLS = 256
_MOST_CALL_BYTES = 10 << 10
"""Enough for a commit with a pack that rides. A larger call would delay the others."""

_Result: TypeAlias = bytes | tuple[str]
"""A call's answer, or why it has none."""

_TOGETHER = LeaderMethod[list[tuple[str, bytes]], list[_Result]]("together")
_RAW_GET = LeaderMethod[tuple[str, ...], list[Raw]](GET.name)
_RELAYED = {method.name: "relay " + method.name for method in (GET, COMMIT, APPEND)}


class _Call(NamedTuple):
    method: str
    body: bytes
    quick: tuple[str, ...]
    """Its keys, if it is a read that includes `REIGN`."""
    reply: Reply


class RelayedRefs(JournalRefs):
    """A front's refs. The revisions of its own commits tell it how busy the journal is."""

    def __init__(self, cluster: Cluster, peers: Peers, me: Node) -> None:
        super().__init__(cluster, peers, me)
        self._me = me
        self._sample_at = self._busy_until = 0.0
        self._sampled = 0.0, 0
        """When the last sample was answered, and its revision."""

    async def call(
        self, method: LeaderMethod[Request, Answer], request: Request, attempts: int = ATTEMPTS
    ) -> Answer:
        """A sample goes direct. So the front goes on knowing the leader, beside which its merges must land."""
        now = monotonic()
        if is_sample := now >= self._sample_at and method.name == COMMIT.name:
            self._sample_at = now + _SAMPLE_SECONDS
        elif (
            now < self._busy_until
            and method.name in _RELAYED
            and not self._peers.is_suspect(self._me, "home")
            and len(body := msgpack.encode(request)) <= _MOST_CALL_BYTES
        ):
            try:
                relayed = await self._peers.start(self._me, "home", _RELAYED[method.name], body)
            except Unavailable:
                if not (attempts := attempts - 1):
                    raise
            else:
                self.reach.prove()
                return method.answer_in(relayed)
        answer = await super().call(method, request, attempts)
        if is_sample and isinstance(answer, int):
            self._note(answer)
        return answer

    def _note(self, revision: int) -> None:
        now, (then, before) = monotonic(), self._sampled
        if before and revision - before >= BUSY_TRANSACTIONS_A_SECOND * (now - then):
            self._busy_until = now + 3 * _SAMPLE_SECONDS
        self._sampled = now, revision


class Relay:
    """The home's part."""

    def __init__(self, refs: JournalRefs) -> None:
        self._refs = refs
        self._calls: list[_Call] = []
        """Those in flight, and then those that wait."""

    def prompts(self) -> Mapping[str, Prompt]:
        return {relayed: partial(self._take, method) for method, relayed in _RELAYED.items()}

    def _take(self, method: str, body: bytes, reply: Reply) -> None:
        keys = GET.request_in(body) if method == GET.name else ()
        if not self._calls:
            spawn(self._run())
        self._calls.append(_Call(method, body, keys if REIGN in keys else (), reply))

    async def _run(self) -> None:
        """The quick reads leave with the other calls, but do not wait for their batch."""
        while calls := self._calls[:_MOST_CALLS]:
            reads, others = [it for it in calls if it.quick], [it for it in calls if not it.quick]
            await asyncio.gather(_answer(reads, self._read), _answer(others, self._send))
            del self._calls[: len(calls)]

    async def _read(self, calls: list[_Call]) -> list[_Result]:
        """They become one, since most want the same trunk and its pack."""
        keys = tuple({key for call in calls for key in call.quick})
        found = dict(zip(keys, await self._refs.call(_RAW_GET, keys, 1), strict=True))
        return [msgpack.encode([found[key] for key in call.quick]) for call in calls]

    async def _send(self, calls: list[_Call]) -> list[_Result]:
        return await self._refs.call(_TOGETHER, [(call.method, call.body) for call in calls], 1)


async def _answer(calls: list[_Call], ask: Callable[[list[_Call]], Awaitable[list[_Result]]]) -> None:
    try:
        results = await ask(calls) if calls else []
    except Unavailable as error:
        results = [(str(error),)] * len(calls)
    for call, result in zip(calls, results, strict=True):
        call.reply(Unavailable(*result) if isinstance(result, tuple) else result)


def with_relays(prompts: Mapping[str, Prompt]) -> dict[str, Prompt]:
    """A member's prompts, and one that takes a list of them and answers once all have."""

    def together(body: bytes, reply: Reply) -> None:
        calls = _TOGETHER.request_in(body)
        results: list[Body | tuple[str]] = [NOT_LEADING] * len(calls)
        left = len(calls)

        def note(at: int, answer: Body | Unavailable) -> None:
            nonlocal left
            results[at] = (str(answer),) if isinstance(answer, Unavailable) else answer
            if not (left := left - 1):  # They were all taken at one instant, so all were refused or none.
                reply(NOT_LEADING if answer == NOT_LEADING else msgpack.encode(results))

        for at, (method, request) in enumerate(calls):
            prompts[method](request, partial(note, at))

    return {**prompts, _TOGETHER.name: together}
