"""Reads and commits that two members of etcd vouch for.

Raft keeps the members' logs equal, but each applies its log to a database that has no checksums. One flipped bit
there can make a member give a stale value, or judge a guard otherwise than the rest and go its own way. Two members
are not damaged alike, so an answer that two give is right.

Every commit writes a verdict, whichever way its guards go. So it takes one revision on every member, damaged or
not, and any of them can be asked how it ended.
"""

import asyncio
import os
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

import msgspec

from hedgerow.storage.etcd_channel import Message, messages
from hedgerow.storage.etcd_gateway import Gateway, NoSuchRevision
from hedgerow.tls import ClientTls

_LEAST_MEMBERS = 3
"""Fewer survive no failure, so there one member's word is taken."""


class Pair(msgspec.Struct, gc=False):
    key: bytes
    value: bytes
    mod_revision: int


class Range(NamedTuple):
    start: bytes
    end: bytes = b""
    """Empty for the one key `start`."""
    limit: int = 1


Pairs: TypeAlias = list[list[Pair]]
"""For each range."""


class _Reply(NamedTuple):
    url: str
    revision: int
    pairs: Pairs


class Witnesses:
    def __init__(
        self,
        urls: Sequence[str],
        tls: ClientTls,
        verdict_key: bytes,
        on_dissent: Callable[[str], None],
    ) -> None:
        """`on_dissent` gets the URL of a member that two others have contradicted."""
        self.gateway = Gateway(urls, tls)
        self._is_alone = len(urls) < _LEAST_MEMBERS
        self._verdict_key = verdict_key
        self._on_dissent = on_dissent

    async def read(self, ranges: Sequence[Range]) -> Pairs:
        """Read ranges at one instant."""
        request = _reads(ranges)
        asked: set[str] = set()
        if self._is_alone:
            return (await self._ask(request, asked)).pairs
        first, second = await asyncio.gather(self._ask(request, asked), self._ask(request, asked))
        if first.pairs == second.pairs:
            return first.pairs
        # Most likely a write came between the two. Only the later revision is sure to be current.
        revision = max(first.revision, second.revision)
        said = {reply.url: reply.pairs for reply in (first, second) if reply.revision == revision}
        return await self._settle(ranges, revision, said)

    async def commit(self, request: Message) -> int | None:
        """Add the verdicts to a transaction and run it. Returns its revision, or None if a comparison failed."""
        repeatable = not request.success
        nonce = os.urandom(8)
        verdicts = {True: nonce + b"+", False: nonce + b"-"}
        request.success.add(request_put={"key": self._verdict_key, "value": verdicts[True]})
        request.failure.add(request_put={"key": self._verdict_key, "value": verdicts[False]})
        url, outcome = await self.gateway.call_another(request, set(), repeatable=repeatable)
        revision: int = outcome.header.revision
        if self._is_alone:
            return revision if outcome.succeeded else None

        def stored(succeeded: bool) -> Pairs:
            return [[Pair(self._verdict_key, verdicts[succeeded], revision)]]

        agreed = await self._settle([Range(self._verdict_key)], revision, {url: stored(outcome.succeeded)})
        if agreed not in (stored(True), stored(False)):
            raise NoSuchRevision(f"the other members have another transaction at revision {revision}")
        return revision if agreed == stored(True) else None

    async def _settle(self, ranges: Sequence[Range], revision: int, said: dict[str, Pairs]) -> Pairs:
        """Ask further members what they have at a revision, until one says what another has said."""
        while True:
            try:
                reply = await self._ask(_reads(ranges, revision, serializable=True), set(said))
            except NoSuchRevision:  # It is a moment behind, and a linearizable read waits for it.
                reply = await self._ask(_reads(ranges, revision), set(said))
            if reply.pairs in said.values():
                for url in (url for url, pairs in said.items() if pairs != reply.pairs):
                    self.gateway.distrust(url)
                    self._on_dissent(url)
                return reply.pairs
            said[reply.url] = reply.pairs

    async def _ask(self, request: Message, asked: set[str]) -> _Reply:
        url, answer = await self.gateway.call_another(request, asked, repeatable=True)
        pairs = [
            [Pair(each.key, each.value, each.mod_revision) for each in response.response_range.kvs]
            for response in answer.responses
        ]
        return _Reply(url, answer.header.revision, pairs)


def _reads(ranges: Sequence[Range], revision: int = 0, serializable: bool = False) -> Message:
    request = messages.TxnRequest()
    for start, end, limit in ranges:
        read = request.success.add().request_range
        read.key = start
        if end:
            read.range_end, read.limit = end, limit
        if revision:
            read.revision, read.serializable = revision, serializable
    return request
