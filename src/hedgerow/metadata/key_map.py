"""The map of the refs in memory, and the transactions that a leader has decided on top of it."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import islice
from typing import TypeAlias
from weakref import WeakSet

import msgspec
from sortedcontainers import SortedList

from hedgerow.metadata.chain import Batch
from hedgerow.storage.refs import REIGN, Guard

Row: TypeAlias = tuple[bytes, int]
"""A value and its revision: an `Entry`, as a plain tuple that Python's collector of cycles can leave alone."""
Rows: TypeAlias = dict[str, Row]
Changes: TypeAlias = Mapping[str, bytes | None]

PAGE_ROWS = 2000
"""About a millisecond's work."""

_encode = msgspec.msgpack.encode
_decode = msgspec.msgpack.Decoder(list[dict[str, bytes | None]]).decode


class KeyMap:
    """The committed map."""

    def __init__(self, rows: Rows) -> None:
        self.rows = rows
        self._keys = SortedList(rows)
        self._views: WeakSet[View] = WeakSet()

    def apply(self, batch: Batch) -> None:
        if batch.body:
            self.apply_all(_decode(batch.body), batch.after.revision)

    def apply_all(self, transactions: Iterable[Changes], revision: int) -> None:
        """Apply transactions whose revisions follow `revision`."""
        rows, keys = self.rows, self._keys
        views = list(self._views) if self._views else ()
        for changes in transactions:
            revision += 1
            for view in views:
                view.save(changes)
            for key, value in changes.items():
                if value is None:
                    if rows.pop(key, None):
                        keys.remove(key)
                else:
                    if key not in rows:
                        keys.add(key)
                    rows[key] = value, revision

    def get(self, keys: Iterable[str]) -> list[Row | None]:
        return list(map(self.rows.get, keys))

    def scan(self, start: str, end: str | None, limit: int) -> list[tuple[str, Row]]:
        keys = self._keys.irange(start, end, inclusive=(True, False))
        return [(key, self.rows[key]) for key in islice(keys, max(limit, 0))]

    def view(self, start: str = "", end: str | None = None, limit: int | None = None) -> "View":
        self._views.add(view := View(self, start, end, len(self.rows) if limit is None else limit))
        return view


class View:
    """A range of the map as it is now, to be read once, a page at a time, while the map goes on changing.

    Making it costs nothing. A row that is about to change before it has been read is put aside, and comes last.
    """

    def __init__(self, table: KeyMap, start: str, end: str | None, limit: int) -> None:
        self._table = table
        self._unread: str | None = start
        self._end = end
        self._limit = limit
        self._aside: dict[str, Row | None] = {}

    def save(self, changes: Changes) -> None:
        if (unread := self._unread) is not None:
            for key in changes:
                if unread <= key and (self._end is None or key < self._end):
                    self._aside.setdefault(key, self._table.rows.get(key))

    def __iter__(self) -> Iterator[list[tuple[str, Row]]]:
        """At least the first `limit` rows."""
        aside = self._aside
        while self._unread is not None:
            found = self._table.scan(self._unread, self._end, PAGE_ROWS)
            page = [item for item in found if item[0] not in aside] if aside else found
            self._limit -= len(page)
            self._unread = found[-1][0] + "\0" if len(found) == PAGE_ROWS and self._limit > 0 else None
            yield page
        items = iter(aside.items())
        while rest := list(islice(items, PAGE_ROWS)):
            yield [(key, row) for key, row in rest if row]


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
        drafted, rows = self._rows, self._table.rows
        for key, guard in guards.items():
            row = drafted.get(key) or rows.get(key)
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
        row = self._rows.get(key) or self._table.rows.get(key)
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
