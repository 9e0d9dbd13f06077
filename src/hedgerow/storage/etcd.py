"""Refs in etcd. Its database has no checksums, so each value carries one, over its key too."""

import asyncio
import contextlib
import logging
from collections.abc import Mapping, Sequence

import xxhash

from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.etcd_channel import Message, messages
from hedgerow.storage.etcd_witnesses import Pair, Range, Witnesses
from hedgerow.storage.refs import MAX_TRANSACTION_KEYS, Entry, Guard
from hedgerow.tasks import spawn
from hedgerow.tls import ClientTls

MAX_REQUEST_BYTES = 8 << 20
"""The most bytes of keys and values in one commit."""
SUPERVISOR_PREFIX = "hedgerow-supervisor/"
COMPARE_KEY = "compare"
"""Under that prefix. A write to it asks the supervisors to compare their members."""

_VERDICT_NAME = b"\xff"
"""No other name has this byte, so no scan meets it."""
_CHECKSUM_BYTES = 8
_REPORT_SECONDS = 1

logger = logging.getLogger(__name__)


class EtcdRefs:
    def __init__(self, urls: Sequence[str], tls: ClientTls, prefix: str = "hedgerow/") -> None:
        self._prefix = prefix.encode()
        self._witnesses = Witnesses(urls, tls, self._prefix + _VERDICT_NAME, self._report)
        self._reporting: asyncio.Task[None] | None = None
        self.gateway = self._witnesses.gateway

    async def get(self, *keys: str) -> list[Entry | None]:
        if not keys:
            return []
        _check_count(len(keys))
        found = await self._witnesses.read([Range(self._key(key)) for key in keys])
        return [self._entry(pairs[0]) if pairs else None for pairs in found]

    async def scan(self, start: str, end: str, limit: int) -> list[tuple[str, Entry]]:
        if limit <= 0 or start >= end:
            return []
        (pairs,) = await self._witnesses.read([Range(self._key(start), self._key(end), limit)])
        entries = [self._entry(pair) for pair in pairs]
        keys = (pair.key[len(self._prefix) :].decode() for pair in pairs)
        return list(zip(keys, entries, strict=True))

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        _check_count(max(len(guards), len(changes)))
        size = 0
        request = messages.TxnRequest()
        for name, value in changes.items():
            key = self._key(name)
            if value is None:
                request.success.add().request_delete_range.key = key
            else:
                _put(request, key, value)
                size += len(key) + len(value)
        if size > MAX_REQUEST_BYTES:
            raise InvalidInput(
                f"a change of {size} bytes to the refs is over the limit of {MAX_REQUEST_BYTES}"
            )
        for name, guard in guards.items():
            key = self._key(name)
            if isinstance(guard, int):
                request.compare.add(key=key, target=messages.Compare.MOD, mod_revision=guard)
            else:
                request.compare.add(key=key, target=messages.Compare.VALUE, value=_sealed(key, guard))
        return await self._witnesses.commit(request)

    async def close(self) -> None:
        if self._reporting:
            self._reporting.cancel()
        await self.gateway.close()

    def _report(self, url: str) -> None:
        async def report() -> None:
            logger.warning("the member of the ref store at %s is damaged: two others contradict it", url)
            request = messages.TxnRequest()
            _put(request, (SUPERVISOR_PREFIX + COMPARE_KEY).encode(), b"")
            with contextlib.suppress(Unavailable):
                await self._witnesses.commit(request)
            await asyncio.sleep(_REPORT_SECONDS)

        if self._reporting is None or self._reporting.done():
            self._reporting = spawn(report())

    def _key(self, name: str) -> bytes:
        return self._prefix + name.encode()

    def _entry(self, pair: Pair) -> Entry:
        if not is_intact(pair.key, pair.value):
            raise Unavailable(f"a member of the ref store has a damaged copy of {pair.key!r}")
        return Entry(pair.value[:-_CHECKSUM_BYTES], pair.mod_revision)


def is_intact(key: bytes, stored: bytes) -> bool:
    """Whether a value, as etcd holds it, fits its checksum. A verdict has none, and passes."""
    return stored[-_CHECKSUM_BYTES:] == _checksum(key, stored[:-_CHECKSUM_BYTES]) or key.endswith(
        _VERDICT_NAME
    )


def _put(request: Message, key: bytes, value: bytes) -> None:
    put = request.success.add().request_put
    put.key, put.value = key, _sealed(key, value)


def _sealed(key: bytes, value: bytes) -> bytes:
    return value + _checksum(key, value)


def _checksum(key: bytes, value: bytes) -> bytes:
    return xxhash.xxh3_64_digest(value, seed=xxhash.xxh3_64_intdigest(key))


def _check_count(keys: int) -> None:
    if keys > MAX_TRANSACTION_KEYS:
        raise ValueError(f"{keys} keys in one transaction; the limit is {MAX_TRANSACTION_KEYS}")
