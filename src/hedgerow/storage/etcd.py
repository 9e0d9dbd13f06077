"""Refs in etcd. Its database has no checksums, so each value carries one, over its key too."""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Mapping, Sequence

import xxhash

from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.etcd_gateway import ReplyTooLarge
from hedgerow.storage.etcd_witnesses import Found, Pair, Range, Witnesses
from hedgerow.storage.refs import MAX_TRANSACTION_KEYS, Entry
from hedgerow.tasks import spawn

MAX_REQUEST_BYTES = 8 << 20
"""The most bytes of keys and values in one commit."""
SUPERVISOR_PREFIX = "hedgerow-supervisor/"
COMPARE_KEY = "compare"
"""Under that prefix. A write to it asks the supervisors to compare their members."""

_CHECKSUM_BYTES = 8
_REPORT_SECONDS = 1

logger = logging.getLogger(__name__)


class EtcdRefs:
    def __init__(
        self, urls: Sequence[str], ssl_context: ssl.SSLContext | None, prefix: str = "hedgerow/"
    ) -> None:
        self._prefix = prefix.encode()
        # No name has this byte, so no scan meets the verdict.
        self._witnesses = Witnesses(urls, ssl_context, self._prefix + b"\xff", self._report)
        self._reporting: asyncio.Task[None] | None = None
        self.gateway = self._witnesses.gateway

    async def get(self, *keys: str) -> list[Entry | None]:
        if not keys:
            return []
        _check_count(len(keys))
        found = await self._read([Range(self._key(key)) for key in keys])
        return [self._entry(pairs[0]) if pairs else None for pairs in found.pairs]

    async def scan(self, start: str, end: str, limit: int) -> list[tuple[str, Entry]]:
        if limit <= 0 or start >= end:
            return []
        (pairs,) = (await self._read([Range(self._key(start), self._key(end), limit)])).pairs
        entries = [self._entry(pair) for pair in pairs]
        keys = (pair.key[len(self._prefix) :].decode() for pair in pairs)
        return list(zip(keys, entries, strict=True))

    async def commit(self, guards: Mapping[str, int], changes: Mapping[str, bytes | None]) -> int | None:
        _check_count(max(len(guards), len(changes)))
        size = 0
        operations: list[object] = []
        for name, value in changes.items():
            key = self._key(name)
            if value is None:
                operations.append({"request_delete_range": {"key": key}})
            else:
                operations.append(_put(key, value))
                size += len(key) + len(value)
        if size > MAX_REQUEST_BYTES:
            raise InvalidInput(
                f"a change of {size} bytes to the refs is over the limit of {MAX_REQUEST_BYTES}"
            )
        compare: list[object] = [
            {"key": self._key(name), "target": "MOD", "mod_revision": revision}
            for name, revision in guards.items()
        ]
        return await self._witnesses.commit(compare, operations)

    async def close(self) -> None:
        if self._reporting:
            self._reporting.cancel()
        await self.gateway.close()

    async def _read(self, ranges: list[Range], revision: int = 0) -> Found:
        """Read now, or at `revision`. What is too large for one reply is read in parts, at one revision."""
        try:
            return await self._witnesses.read(ranges, revision)
        except ReplyTooLarge:
            if len(ranges) == 1 and ranges[0].limit == 1:
                raise
        revision = revision or (await self._witnesses.read([Range(self._prefix)])).revision
        if len(ranges) > 1:
            return Found([(await self._read([each], revision)).pairs[0] for each in ranges], revision)
        start, end, limit = ranges[0]
        (pairs,) = (await self._read([Range(start, end, limit // 2)], revision)).pairs
        if len(pairs) == limit // 2:
            rest = Range(pairs[-1].key + b"\0", end, limit - len(pairs))
            pairs += (await self._read([rest], revision)).pairs[0]
        return Found([pairs], revision)

    def _report(self, url: str) -> None:
        async def report() -> None:
            logger.warning("the member of the ref store at %s is damaged: two others contradict it", url)
            with contextlib.suppress(Unavailable):
                await self._witnesses.commit([], [_put((SUPERVISOR_PREFIX + COMPARE_KEY).encode(), b"")])
            await asyncio.sleep(_REPORT_SECONDS)

        if self._reporting is None or self._reporting.done():
            self._reporting = spawn(report())

    def _key(self, name: str) -> bytes:
        return self._prefix + name.encode()

    def _entry(self, pair: Pair) -> Entry:
        value = pair.value[:-_CHECKSUM_BYTES]
        if pair.value[-_CHECKSUM_BYTES:] != _checksum(pair.key, value):
            raise Unavailable(f"a member of the ref store has a damaged copy of {pair.key!r}")
        return Entry(value, pair.mod_revision)


def _put(key: bytes, value: bytes) -> object:
    return {"request_put": {"key": key, "value": value + _checksum(key, value)}}


def _checksum(key: bytes, value: bytes) -> bytes:
    return xxhash.xxh3_64_digest(value, seed=xxhash.xxh3_64_intdigest(key))


def _check_count(keys: int) -> None:
    if keys > MAX_TRANSACTION_KEYS:
        raise ValueError(f"{keys} keys in one transaction; the limit is {MAX_TRANSACTION_KEYS}")
