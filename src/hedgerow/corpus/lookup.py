"""A map that spills to a temporary file, and a small set, for joins that must not fill memory."""

from __future__ import annotations

import sqlite3
import threading
from collections.abc import Iterable, Iterator
from typing import Any, Self

import msgspec
import numpy as np


class Lookup:
    """Text keys to JSON-like values. Threads may share it, and outlast it: their next call then fails."""

    def __init__(self) -> None:
        self._db = sqlite3.connect("", check_same_thread=False)  # unnamed: it goes when we do, even if killed
        self._db.execute("PRAGMA journal_mode = OFF")
        self._db.execute("PRAGMA cache_size = -16384")
        self._db.execute("CREATE TABLE map (key TEXT PRIMARY KEY, value BLOB)")
        self._lock = threading.Lock()  # To close a connection under a statement crashes the interpreter.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self._db.close()

    def add(self, key: str, value: object) -> bool:
        """False, with no change, if the key is already there."""
        row = (key, msgspec.msgpack.encode(value))
        with self._lock:
            return self._db.execute("INSERT OR IGNORE INTO map VALUES (?, ?)", row).rowcount == 1

    def put(self, key: str, value: object) -> None:
        """Sets the value. A key keeps its place in `items`."""
        row = (key, msgspec.msgpack.encode(value))
        self._rows("INSERT INTO map VALUES (?1, ?2) ON CONFLICT (key) DO UPDATE SET value = ?2", *row)

    def get(self, key: str) -> Any:
        rows = self._rows("SELECT value FROM map WHERE key = ?", key)
        return msgspec.msgpack.decode(rows[0][0]) if rows else None

    def starting(self, prefix: str) -> list[Any]:
        """The values of the keys that start so."""
        query = "SELECT value FROM map WHERE key >= ?1 AND key < ?1 || char(0x10FFFF)"
        return [msgspec.msgpack.decode(value) for (value,) in self._rows(query, prefix)]

    def items(self) -> Iterator[tuple[str, Any]]:
        """In the order of their first arrival."""
        query, place = "SELECT rowid, key, value FROM map WHERE rowid > ? ORDER BY rowid LIMIT 64", 0
        while rows := self._rows(query, place):
            place = rows[-1][0]
            yield from ((key, msgspec.msgpack.decode(value)) for _, key, value in rows)

    def _rows(self, query: str, *arguments: object) -> list[Any]:
        with self._lock:
            return self._db.execute(query, arguments).fetchall()


class Hashes:
    """A set in 8 bytes for each member. Add them all before asking."""

    def __init__(self) -> None:
        self._parts = [np.empty(0, np.int64)]

    def __bool__(self) -> bool:
        return any(map(len, self._parts))

    def add(self, members: Iterable[object]) -> None:
        self._parts.append(np.fromiter(map(hash, members), np.int64))

    def has(self, members: Iterable[object]) -> np.ndarray:
        held, asked = self._sorted(), np.fromiter(map(hash, members), np.int64)
        if not len(held):
            return np.zeros(len(asked), bool)
        return np.asarray(held.take(np.searchsorted(held, asked), mode="clip") == asked)

    def among(self, members: Iterable[object]) -> list[int]:
        """The places of those that it has."""
        return list(np.flatnonzero(self.has(members)).tolist())

    def repeated(self) -> Hashes:
        """Those that were added twice or more."""
        held, found = self._sorted(), Hashes()
        found._parts = [np.unique(held[1:][held[1:] == held[:-1]])]
        return found

    def _sorted(self) -> np.ndarray:
        if len(self._parts) > 1:
            self._parts = [np.concatenate(self._parts)]
            self._parts[0].sort()
        return self._parts[0]
