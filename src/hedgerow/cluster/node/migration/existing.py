"""Reads 0.3.0's refs from an etcd that someone else runs. It leaves them there, in a state that 0.3.0 refuses."""

import msgspec

from hedgerow.cluster.node.migration import dump
from hedgerow.cluster.node.migration.dump import Dump
from hedgerow.cluster.node.migration.etcd_client import Client
from hedgerow.cluster.node.protocol import Waiting
from hedgerow.cluster.settings.config import ExistingEtcd
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import Entry
from hedgerow.util.tls import client_tls

_STORE = "store"
_KEY = dump.PREFIX + _STORE.encode()
_REFUSED_FORMAT = 2


class _Moved(msgspec.Struct, array_like=True):
    """Takes the place of the store's record, whose first field 0.3.0 reads as the format."""

    format: int
    cluster_id: str
    value: bytes
    revision: int


async def read(etcd: ExistingEtcd, cluster_id: str) -> Dump:
    """Of three or more endpoints, two must give the same keys."""
    failure = Unavailable("no two members of etcd give the same keys")
    dumps: list[Dump] = []
    async with Client(client_tls(etcd.ca, etcd.certificate, etcd.key), dump.TIMEOUT_S) as client:
        for url in etcd.endpoints:
            try:
                revision = dumps[0].revision if dumps else await _bar(client, url, cluster_id)
                found = await dump.read(client, url, revision)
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
        if not dump.is_intact(_KEY, pair.value):
            raise Unavailable(f"etcd at {url} has a damaged copy of {_KEY!r}")
        value = dump.unsealed(pair.value)
        if msgspec.msgpack.decode(value)[0] == _REFUSED_FORMAT:
            if msgspec.msgpack.decode(value, type=_Moved).cluster_id != cluster_id:
                raise Waiting(f"the etcd that holds this cluster's refs from 0.3.0: {url} has another's")
            return found.header.revision
        moved = msgspec.msgpack.encode(_Moved(_REFUSED_FORMAT, cluster_id, value, pair.mod_revision))
        await client.transact(
            url,
            compare=[{"key": _KEY, "target": "MOD", "mod_revision": pair.mod_revision}],
            success=[{"request_put": {"key": _KEY, "value": dump.sealed(_KEY, moved)}}],
        )


def _restored(entry: Entry) -> Entry:
    moved = msgspec.msgpack.decode(entry.value, type=_Moved)
    return Entry(moved.value, moved.revision)
