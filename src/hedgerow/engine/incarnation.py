"""Keeps what a process has prepared for one store, or one history of it, out of any other.

A process remembers the secret, the log and much else from when it opened the store, and may be paused for any time.
So each of its reads also fetches the store's record, and each of its transactions is guarded by that record.
"""

import os
from collections.abc import Mapping
from math import inf

from msgspec.structs import replace

from hedgerow.errors import Unavailable
from hedgerow.format import check_version, records
from hedgerow.format.records import Store, decode
from hedgerow.storage.refs import Entry, Guard, Moved, Refs
from hedgerow.storage.rereading import reread


class Incarnation(Store, frozen=True, array_like=True):
    """The store's whole record."""

    nonce: str = ""
    """It is drawn again when a new history starts, and when a restore begins or ends."""

    @property
    def name(self) -> str:
        return self.id + self.nonce

    def next(self) -> "Incarnation":
        return replace(self, nonce=os.urandom(8).hex())


class Replaced(Unavailable):
    def __init__(self) -> None:
        super().__init__("the store has been restored or replaced since this process opened it")


class BoundRefs:
    """The refs of one incarnation. Once it has ended, every `commit` fails its guard, and every `get` raises.

    A rise of the format's number also fails commits, until the next `get`.
    """

    def __init__(self, refs: Refs, record: bytes) -> None:
        self._refs = refs
        self.name = decode(record, type=Incarnation).name
        self._record = record

    async def get(self, *keys: str) -> list[Entry | None]:
        try:
            *found, stored = await reread(self._refs.get, *keys, records.STORE)
        except Moved:
            raise Replaced from None
        if stored is None or stored.value != self._record:
            if stored is None or decode(stored.value, type=Incarnation).name != self.name:
                raise Replaced
            check_version(decode(stored.value)[0])
            self._record = stored.value
        return found

    async def scan(
        self, start: str, end: str, limit: int, most_bytes: float = inf
    ) -> list[tuple[str, Entry]]:
        return await reread(self._refs.scan, start, end, limit, most_bytes)

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        try:
            return await self._refs.commit({**guards, records.STORE: self._record}, changes)
        except Moved:
            return None
