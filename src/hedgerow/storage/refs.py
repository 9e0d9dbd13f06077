"""Refs: a small linearizable map with compare-and-swap over several keys."""

from collections.abc import Iterable, Mapping
from math import inf
from typing import NamedTuple, Protocol, TypeAlias, TypeVar, runtime_checkable

from hedgerow.errors import Unavailable

BULK_KEYS = 1000
"""A call may have any number of keys. Bulk work sends this many at a time, so that other calls do not wait long."""

STORE = "store"
"""The key whose record says which store the refs are of."""
LEADER_TERM = "reign"
"""A key that is never written. A `get` that includes it is quicker, since a leader need not prove that it still leads.

So that read may be stale. If it is, a `commit` that is guarded by the revision given for this key fails; one that
succeeds makes the read linearizable. Refs that have no leader give no entry for it, and are never stale.
Its revision is the *leader term*: the first of the terms through which the leader has led without a break.
"""

LATEST = "latest"
"""A key that is never written. In a read of `LEADER_TERM`, a leader gives it the revision of its last transaction."""

MAP = "map"
"""A cluster's map, and the start of the keys of its parts. It is no part of the store, so backups leave it."""


class Entry(NamedTuple):
    value: bytes
    revision: int
    """Positive, and different after every change of the key, deletions included."""


Guard: TypeAlias = int | bytes
"""The revision that a key must be at (0 is absent), or the value that it must hold."""

_Row = TypeVar("_Row", bound=tuple[bytes, int])


def bytes_in(page: Iterable[tuple[str, Entry]]) -> int:
    return sum(len(entry.value) for _, entry in page)


def up_to_bytes(rows: Iterable[tuple[str, _Row]], most_bytes: float) -> list[tuple[str, _Row]]:
    """The first rows, as far as the one whose value brings them to `most_bytes`. It reads no further."""
    taken = []
    for row in rows:
        taken.append(row)
        if (most_bytes := most_bytes - len(row[1][0])) <= 0:
            break
    return taken


def satisfies(entry: Entry | None, guard: Guard) -> bool:
    return guard in entry if entry else guard == 0


class Moved(Unavailable):
    """The files of these refs have been moved or replaced. This call changed nothing, and no later one will."""


class Refs(Protocol):
    """Every call is linearizable, or raises `Unavailable` within a few seconds."""

    async def get(self, *keys: str) -> list[Entry | None]:
        """Read these keys, all at one instant."""

    async def scan(
        self, start: str, end: str, limit: int, most_bytes: float = inf
    ) -> list[tuple[str, Entry]]:
        """Read the first `limit` keys of `start <= key < end`, in UTF-8 byte order, at one instant.

        It ends sooner, with the value that brings them to `most_bytes`.
        """

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        """Apply all `changes` (None deletes) if each guarded key satisfies its guard.

        Returns the new revision of the changed keys once they are durable, or None if a guard failed and
        nothing changed. After `Unavailable`, the changes may or may not be applied, now or later.
        """


class Life(NamedTuple):
    """The run of a process that has the refs in memory."""

    id: int
    is_first: bool = False
    """Whether it began before any write."""


@runtime_checkable
class OnDisk(Protocol):
    """Refs whose files can be put back to an earlier time while they are stopped."""

    async def lives(self) -> list[Life | None]:
        """Each member's, if it answers. That has not happened for as long as a majority of them have lasted."""


@runtime_checkable
class Verifiable(Protocol):
    """Refs in a file where damage can hide a key."""

    async def verify(self) -> None:
        """Read them all, and raise if they are damaged."""


def leader_term_guard(leader_term: int) -> dict[str, int]:
    return {LEADER_TERM: leader_term} if leader_term else {}


def prefix_end(prefix: str) -> str:
    """The first key after all those that start with `prefix`."""
    return prefix[:-1] + chr(ord(prefix[-1]) + 1)


async def scan_prefix(refs: Refs, prefix: str, page: int = 2000) -> list[tuple[str, Entry]]:
    """Read every key under `prefix`. Each page is read at its own instant."""
    found: list[tuple[str, Entry]] = []
    start = prefix
    while True:
        entries = await refs.scan(start, prefix_end(prefix), page)
        found += entries
        if len(entries) < page:
            return found
        start = entries[-1][0] + "\0"
