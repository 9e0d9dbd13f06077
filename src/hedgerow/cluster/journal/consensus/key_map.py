"""The map of the refs in memory, and the transactions that a leader has decided on top of it."""

from bisect import bisect, bisect_left
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate, chain
from math import inf
from operator import itemgetter
from typing import TypeAlias
from weakref import WeakSet

import msgspec

from hedgerow.cluster.journal.consensus.chain import Batch
from hedgerow.storage.refs import REIGN, Guard, up_to_bytes

Row: TypeAlias = tuple[bytes, int]
"""A value and its revision: an `Entry`, as a plain tuple that Python's collector of cycles can leave alone."""
Rows: TypeAlias = dict[str, Row]
Changes: TypeAlias = Mapping[str, bytes | None]

PAGE_ROWS = 512
"""The most that a page holds."""
PIECE_BYTES = 1 << 20
"""Rows are encoded and sent in pieces that end once their values reach this."""

_encode = msgspec.msgpack.encode
_decode = msgspec.msgpack.Decoder(list[dict[str, bytes | None]]).decode


def size_of(rows: Rows) -> int:
    return sum(map(len, map(itemgetter(0), rows.values())))


def pieces(rows: Rows) -> list[Rows]:
    if size_of(rows) <= PIECE_BYTES:
        return [rows]
    items = iter(rows.items())
    return list(iter(lambda: dict(up_to_bytes(items, PIECE_BYTES)), {}))


class KeyMap:
    """The committed map, in pages that each hold a range of the keys.

    A page is sorted only when it splits or is scanned. Keeping every key in order took twice as long, in cache misses.
    """

    def __init__(self, rows: Rows) -> None:
        keys, step = sorted(rows), PAGE_ROWS // 2
        self._pages = [
            {key: rows[key] for key in keys[at : at + step]} for at in range(0, len(keys) or 1, step)
        ]
        self._bounds = keys[step::step]
        """Where each page but the first begins."""
        self._views: WeakSet[View] = WeakSet()

    def __len__(self) -> int:
        return sum(map(len, self._pages))

    def apply(self, batch: Batch) -> None:
        if batch.body:
            self.apply_all(_decode(batch.body), batch.after.revision)

    def apply_all(self, transactions: Iterable[Changes], revision: int) -> None:
        """Apply transactions whose revisions follow `revision`."""
        pages, bounds = self._pages, self._bounds
        views = list(self._views) if self._views else ()
        for changes in transactions:
            revision += 1
            for key, value in changes.items():
                page = pages[at := bisect(bounds, key)]
                for view in views:
                    view.save(page)
                if value is not None:
                    page[key] = value, revision
                    if len(page) > PAGE_ROWS:
                        self._split(at)
                elif page.pop(key, None) and not page and bounds:
                    del pages[at], bounds[max(at - 1, 0)]

    def add(self, rows: Rows) -> None:
        """For a map that is still being filled, and has no views."""
        for key, row in rows.items():
            (page := self._pages[at := bisect(self._bounds, key)])[key] = row
            if len(page) > PAGE_ROWS:
                self._split(at)

    def get(self, key: str) -> Row | None:
        return self._pages[bisect(self._bounds, key)].get(key)

    def rows(self) -> Rows:
        """A copy of them all."""
        return dict(chain.from_iterable(map(dict.items, self._pages)))

    def scan(self, start: str, end: str, limit: int, most_bytes: float = inf) -> list[tuple[str, Row]]:
        found: list[tuple[str, Row]] = []
        for page in self._between(start, end):
            if len(found) >= limit:
                break
            keys = sorted(page)
            wanted = keys[bisect_left(keys, start) : bisect_left(keys, end)][: limit - len(found)]
            found += [(key, page[key]) for key in wanted]
        return up_to_bytes(found, most_bytes)

    def view(
        self, start: str = "", end: str | None = None, limit: float = inf, most_bytes: float = inf
    ) -> "View":
        """Of a range, as far as the page in which it has `limit` rows, or the row at which it has `most_bytes`."""
        pages = self._between(start, end)
        for edge in {0, len(pages) - 1} if pages else ():
            pages[edge] = {
                k: row for k, row in pages[edge].items() if start <= k and (end is None or k < end)
            }
        last = bisect_left(list(accumulate(map(len, pages))), limit)
        del pages[last + 1 :]
        for at, page in enumerate(pages if most_bytes < inf else ()):
            if (size := size_of(page)) >= most_bytes:
                pages[at:] = [dict(up_to_bytes(sorted(page.items()), most_bytes))]
                break
            most_bytes -= size
        self._views.add(view := View(pages))
        return view

    def _between(self, start: str, end: str | None) -> list[Rows]:
        stop = None if end is None else bisect(self._bounds, end) + 1
        return self._pages[bisect(self._bounds, start) : stop]

    def _split(self, at: int) -> None:
        page = self._pages[at]
        upper = sorted(page)[len(page) // 2 :]
        self._pages.insert(at + 1, {key: page.pop(key) for key in upper})
        self._bounds.insert(at, upper[0])


class View:
    """Pages of the map as they are now, to be read once, in no order, while the map goes on changing."""

    def __init__(self, pages: list[Rows]) -> None:
        self._unread = {id(page): page for page in pages}

    def save(self, page: Rows) -> None:
        """Keep a copy of a page that is about to change, unless it has been read."""
        if self._unread.pop(id(page), None) is not None:
            copy = page.copy()
            self._unread[id(copy)] = copy

    def __iter__(self) -> Iterator[Rows]:
        """Each must be used before the map next changes."""
        while self._unread:
            yield from pieces(self._unread.popitem()[1])


class Uncommitted:
    """What a leader has decided and not yet seen committed. Later transactions are judged on top of it."""

    def __init__(self, table: KeyMap, revision: int, reign: int) -> None:
        self.revision = revision
        self.reign = reign
        self.unsealed: list[Changes] = []
        self._table = table
        self._rows: dict[str, tuple[bytes | None, int]] = {}

    def decide(self, guards: Mapping[str, Guard], changes: Changes) -> int | None:
        """The transaction's revision, or None if a guard fails."""
        drafted, stored = self._rows, self._table.get
        for key, guard in guards.items():
            row = drafted.get(key) or stored(key)
            if row is None or row[0] is None:
                if guard != (self.reign if key == REIGN else 0):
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

    def seal(self) -> tuple[list[Changes], bytes]:
        """The transactions since the last call, and the body of their batch."""
        sealed, self.unsealed = self.unsealed, []
        return sealed, _encode(sealed)

    def settle(self, transactions: list[Changes], batch: Batch) -> None:
        """Move the transactions of a committed batch into the table."""
        self._table.apply_all(transactions, batch.after.revision)
        last = batch.end.revision
        if last == self.revision:
            self._rows.clear()
        else:
            self._rows = {key: row for key, row in self._rows.items() if row[1] > last}
