"""The map of the refs in memory, and the transactions that a leader has decided on top of it."""

from bisect import bisect
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import chain
from math import inf
from typing import TypeAlias

import msgspec

from hedgerow.cluster.journal.consensus import _pages
from hedgerow.cluster.journal.consensus.chain import Batch
from hedgerow.storage.refs import LEADER_TERM, Guard

Row: TypeAlias = tuple[bytes, int]
"""A value and its revision: an `Entry`, as a plain tuple that Python's collector of cycles can leave alone."""
Rows: TypeAlias = dict[str, Row]
Changes: TypeAlias = Mapping[str, bytes | None]

PAGE_ROWS = 512
"""The most that a page holds."""
PIECE_BYTES = 1 << 20
"""Rows are encoded and sent in pieces that end once their values reach this."""

decode_rows = msgspec.msgpack.Decoder(Rows).decode


class KeyMap:
    """The committed map, in pages that each hold a range of the keys.

    A page is sorted only when it splits or is scanned. Keeping every key in order took twice as long, in cache misses.
    """

    def __init__(self, rows: Rows) -> None:
        self._pages: list[_pages.Page] = [_pages.Page()]
        self._bounds: list[bytes] = []
        """Where each page but the first begins."""
        self.get: Callable[[str], Row | None] = partial(_pages.get, self._pages, self._bounds)
        self.update(rows)

    def update(self, rows: Rows) -> None:
        _pages.fill(self._pages, self._bounds, PAGE_ROWS, rows)

    def __len__(self) -> int:
        return sum(map(len, self._pages))

    def apply(self, batch: Batch) -> None:
        if batch.body:
            _pages.apply(self._pages, self._bounds, PAGE_ROWS, batch.body, batch.after.revision)

    def rows(self) -> Rows:
        """A copy of them all."""
        return dict(chain.from_iterable(map(dict.items, self.view())))

    def scan(self, start: str, end: str, limit: int, most_bytes: float = inf) -> list[tuple[str, Row]]:
        return list(chain.from_iterable(map(dict.items, self.view(start, end, limit, most_bytes))))

    def view(
        self, start: str = "", end: str | None = None, limit: float = inf, most_bytes: float = inf
    ) -> "View":
        """A view of a range of keys, as far as `limit` rows, or the row at which it has `most_bytes`."""
        at = bisect(self._bounds, start.encode())
        last = len(self._bounds) if end is None else bisect(self._bounds, end.encode())
        pages, count = deque([self._pages[at]]), 0
        while at < last and count < limit:
            pages.append(self._pages[at := at + 1])
            count += len(pages[-1])
        return View(pages, start, end, limit, most_bytes)


@dataclass
class View:
    """Rows as they are now, to be read once, in pieces and in order, while the map goes on changing."""

    pages: deque[_pages.Page]
    start: str
    end: str | None
    limit: float
    most_bytes: float

    def __iter__(self) -> Iterator[Rows]:
        return map(decode_rows, self.encoded())

    def encoded(self) -> Iterator[bytes]:
        """Each piece in MessagePack, with no Python object for a row."""
        while self.pages:
            piece, count, size, last = self.pages[0].encode(
                self.start, self.end, self.limit, min(self.most_bytes, PIECE_BYTES)
            )
            self.limit, self.most_bytes = self.limit - count, self.most_bytes - size
            if count and self.most_bytes <= 0:
                self.pages.clear()
            elif size < PIECE_BYTES:
                self.pages.popleft()
            else:
                self.start = last + "\0"
            if count:
                yield piece


class Uncommitted:
    """What a leader has decided and not yet seen committed. Later transactions are judged on top of it."""

    def __init__(self, table: KeyMap, revision: int, leader_term: int) -> None:
        self.revision = revision
        self.leader_term = leader_term
        self.unsealed: list[Changes] = []
        self._table = table
        self._rows: dict[str, tuple[bytes | None, int]] = {}

    def decide(self, guards: Mapping[str, Guard], changes: Changes) -> int | None:
        """The transaction's revision, or None if a guard fails."""
        drafted, stored = self._rows, self._table.get
        for key, guard in guards.items():
            row = drafted.get(key) or stored(key)
            if row is None or row[0] is None:
                if guard != (self.leader_term if key == LEADER_TERM else 0):
                    return None
            elif guard not in row:
                return None
        self.revision = revision = self.revision + 1
        for key, value in changes.items():
            drafted[key] = value, revision
        self.unsealed.append(changes)
        return revision

    def value(self, key: str) -> bytes | None:
        row = self._rows.get(key) or self._table.get(key)
        return row[0] if row else None

    def seal(self) -> bytes:
        """The body of a batch, of the transactions since the last call."""
        sealed, self.unsealed = self.unsealed, []
        return msgspec.msgpack.encode(sealed)

    def settle(self, last: int) -> None:
        """Forget what the table has, now that it is at this revision."""
        if last == self.revision:
            self._rows.clear()
        else:
            self._rows = {key: row for key, row in self._rows.items() if row[1] > last}
