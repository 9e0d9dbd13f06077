"""The keys of 0.3.0, as etcd holds them: under a prefix, and each value with a checksum over its key too."""

from collections.abc import AsyncIterator
from typing import NamedTuple

import xxhash

from hedgerow.cluster.node.migration.etcd_client import Client, Pair
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import Entry

PREFIX = b"hedgerow/"
VERDICTS = (PREFIX + b"\xff", b"hedgerow-supervisor/\xff")
"""Every transaction wrote one of these: 8 random bytes and its outcome, with no checksum."""
TIMEOUT_S = 30.0
_END = b"hedgerow0"
_CHECKSUM_BYTES = 8
_PAGE_KEYS = 10_000
"""etcd walks all the remaining keys for each page."""


class Dump(NamedTuple):
    revision: int
    entries: list[tuple[str, Entry]]


async def pairs(client: Client, url: str, revision: int) -> AsyncIterator[Pair]:
    start = PREFIX
    while True:
        page = await client.range(url, key=start, range_end=_END, revision=revision, limit=_PAGE_KEYS)
        for pair in page.kvs:
            yield pair
        if not page.more:
            return
        start = page.kvs[-1].key + b"\0"


async def read(client: Client, url: str, revision: int) -> Dump:
    entries = []
    async for pair in pairs(client, url, revision):
        if not is_intact(pair.key, pair.value):
            raise Unavailable(f"etcd at {url} has a damaged copy of {pair.key!r}")
        if pair.key not in VERDICTS:
            name = pair.key.removeprefix(PREFIX).decode()
            entries.append((name, Entry(unsealed(pair.value), pair.mod_revision)))
    return Dump(revision, entries)


def sealed(key: bytes, value: bytes) -> bytes:
    return value + xxhash.xxh3_64_digest(value, seed=xxhash.xxh3_64_intdigest(key))


def unsealed(stored: bytes) -> bytes:
    return stored[:-_CHECKSUM_BYTES]


def is_intact(key: bytes, stored: bytes) -> bool:
    return key in VERDICTS or stored == sealed(key, unsealed(stored))
