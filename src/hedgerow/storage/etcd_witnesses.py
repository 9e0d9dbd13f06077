"""Reads and commits that two members of etcd vouch for.

Raft keeps the members' logs equal, but each applies its log to a database that has no checksums. One flipped bit
there can make a member give a stale value, or judge a guard otherwise than the rest and go its own way. Two members
are not damaged alike, so an answer that two give is right.

Every commit writes a verdict, whichever way its guards go. So it takes one revision on every member, damaged or
not, and any of them can be asked how it ended.
"""

import asyncio
import os
import ssl
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from hedgerow.storage.etcd_gateway import Gateway, NoSuchRevision, Reply

_LEAST_MEMBERS = 3
"""Fewer survive no failure, so there one member's word is taken."""


class Pair(msgspec.Struct, gc=False):
    key: bytes = b""
    value: bytes = b""
    mod_revision: int = 0


class Range(NamedTuple):
    start: bytes
    end: bytes = b""
    """Empty for the one key `start`."""
    limit: int = 1


class Found(NamedTuple):
    pairs: list[tuple[Pair, ...]]
    """For each range."""
    revision: int
    """If none was asked for, one that was current during the call, though the pairs may be a little older."""


class _Pairs(msgspec.Struct, gc=False):
    kvs: tuple[Pair, ...] = ()


class _Response(msgspec.Struct, gc=False):
    response_range: _Pairs


class _Reads(Reply):
    responses: tuple[_Response, ...] = ()


class _Outcome(Reply):
    succeeded: bool = False


class Witnesses:
    def __init__(
        self,
        urls: Sequence[str],
        ssl_context: ssl.SSLContext | None,
        verdict_key: bytes,
        on_dissent: Callable[[str], None],
    ) -> None:
        """`on_dissent` gets the URL of a member that two others have contradicted."""
        self.gateway = Gateway(urls, ssl_context)
        self._is_alone = len(urls) < _LEAST_MEMBERS
        self._verdict_key = verdict_key
        self._on_dissent = on_dissent

    async def read(self, ranges: Sequence[Range], revision: int = 0) -> Found:
        """Read ranges at one instant: now, or at `revision`."""
        asked: set[str] = set()
        if self._is_alone:
            replies = [await self._ask(ranges, revision, asked)]
        else:
            replies = list(await asyncio.gather(*(self._ask(ranges, revision, asked) for _ in range(2))))
        revision = revision or max(reply.header.revision for reply in replies)
        if replies[0].responses != replies[-1].responses:
            # Most likely a write came between the two. Only the later revision is sure to be current.
            replies = [reply for reply in replies if reply.header.revision >= revision]
            said = {reply.url: reply.responses for reply in replies}
            responses = await self._settle(ranges, revision, said)
        else:
            responses = replies[0].responses
        return Found([response.response_range.kvs for response in responses], revision)

    async def commit(self, compare: list[object], operations: list[object]) -> int | None:
        """Run a transaction. Returns its revision, or None if a comparison failed."""
        nonce = os.urandom(8)
        verdicts = {True: nonce + b"+", False: nonce + b"-"}
        puts = {end: {"request_put": {"key": self._verdict_key, "value": verdicts[end]}} for end in verdicts}
        request = {"compare": compare, "success": [*operations, puts[True]], "failure": [puts[False]]}
        outcome = await self.gateway.call("kv/txn", request, _Outcome, repeatable=not operations)
        revision = outcome.header.revision
        if self._is_alone:
            return revision if outcome.succeeded else None

        def stored(succeeded: bool) -> tuple[_Response, ...]:
            return (_Response(_Pairs((Pair(self._verdict_key, verdicts[succeeded], revision),))),)

        said = {outcome.url: stored(outcome.succeeded)}
        agreed = await self._settle([Range(self._verdict_key)], revision, said)
        if agreed not in (stored(True), stored(False)):
            raise NoSuchRevision(f"the other members have another transaction at revision {revision}")
        return revision if agreed == stored(True) else None

    async def _settle(
        self, ranges: Sequence[Range], revision: int, said: dict[str, tuple[_Response, ...]]
    ) -> tuple[_Response, ...]:
        """Ask further members what they have at a revision, until one says what another has said."""
        while True:
            try:
                reply = await self._ask(ranges, revision, set(said), serializable=True)
            except NoSuchRevision:  # It is a moment behind, and a linearizable read waits for it.
                reply = await self._ask(ranges, revision, set(said))
            if reply.responses in said.values():
                for url in (url for url, responses in said.items() if responses != reply.responses):
                    self.gateway.distrust(url)
                    self._on_dissent(url)
                return reply.responses
            said[reply.url] = reply.responses

    async def _ask(
        self, ranges: Sequence[Range], revision: int, asked: set[str], serializable: bool = False
    ) -> _Reads:
        when = {"revision": revision, "serializable": serializable} if revision else {}
        reads = [
            {"request_range": {"key": start, **({"range_end": end, "limit": limit} if end else {}), **when}}
            for start, end, limit in ranges
        ]
        return await self.gateway.call("kv/txn", {"success": reads}, _Reads, repeatable=True, asked=asked)
