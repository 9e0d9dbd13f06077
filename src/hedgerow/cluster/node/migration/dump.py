"""The refs of release 0.3.0 as etcd holds them, and reading them from an etcd that someone else runs."""

from collections.abc import AsyncIterator
from typing import NamedTuple

import msgspec
import xxhash

from hedgerow.cluster.node.migration.etcd import Client, Pair
from hedgerow.cluster.node.protocol import Waiting
from hedgerow.cluster.settings.config import ExistingEtcd
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import Entry
from hedgerow.util.tls import client_tls

# ------------------------------------------------------------------------------------------------------------
# The keys of 0.3.0, as etcd holds them: under a prefix, and each value with a checksum over its key too.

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


# ------------------------------------------------------------------------------------------------------------
# Reads 0.3.0's refs from an etcd that someone else runs. It leaves them there, in a state that 0.3.0 refuses.

_STORE = "store"
_KEY = PREFIX + _STORE.encode()
_REFUSED_FORMAT = 2


class _Moved(msgspec.Struct, array_like=True):
    """Takes the place of the store's record, whose first field 0.3.0 reads as the format."""

    format: int
    cluster_id: str
    value: bytes
    revision: int


async def read_existing(etcd: ExistingEtcd, cluster_id: str) -> Dump:
    """Of three or more endpoints, two must give the same keys."""
    failure = Unavailable("no two members of etcd give the same keys")
    dumps: list[Dump] = []
    async with Client(client_tls(etcd.ca, etcd.certificate, etcd.key), TIMEOUT_S) as client:
        for url in etcd.endpoints:
            try:
                revision = dumps[0].revision if dumps else await _bar(client, url, cluster_id)
                found = await read(client, url, revision)
            except Unavailable as error:
                failure = error
                continue
            if found in dumps or len(etcd.endpoints) < 3:
                return Dump(
                    revision, [(key, _restored(it) if key == _STORE else it) for key, it in found.entries]
                )
            dumps.append(found)
    raise failure


async def _bar(client: Client, url: str, cluster_id: str) -> int:
    """Replace the store's record, unless that has been done. Returns a revision from after that."""
    while True:
        found = await client.range(url, key=_KEY)
        if not found.kvs:
            raise Waiting(f"the etcd that holds this cluster's refs from 0.3.0: that at {url} has none")
        [pair] = found.kvs
        if not is_intact(_KEY, pair.value):
            raise Unavailable(f"etcd at {url} has a damaged copy of {_KEY!r}")
        value = unsealed(pair.value)
        if msgspec.msgpack.decode(value)[0] == _REFUSED_FORMAT:
            if msgspec.msgpack.decode(value, type=_Moved).cluster_id != cluster_id:
                raise Waiting(f"the etcd that holds this cluster's refs from 0.3.0: {url} has another's")
            return found.header.revision
        moved = msgspec.msgpack.encode(_Moved(_REFUSED_FORMAT, cluster_id, value, pair.mod_revision))
        await client.transact(
            url,
            compare=[{"key": _KEY, "target": "MOD", "mod_revision": pair.mod_revision}],
            success=[{"request_put": {"key": _KEY, "value": sealed(_KEY, moved)}}],
        )


def _restored(entry: Entry) -> Entry:
    moved = msgspec.msgpack.decode(entry.value, type=_Moved)
    return Entry(moved.value, moved.revision)
