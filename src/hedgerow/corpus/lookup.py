"""A map that spills to a temporary file, for joins that must not grow in memory with the corpus."""

from __future__ import annotations

import sqlite3
from collections.abc import Iterator
from typing import Any, Self

import msgspec


class Lookup:
    """Text keys to JSON-like values."""

    def __init__(self) -> None:
        self._db = sqlite3.connect("", check_same_thread=False)  # unnamed: it goes when we do, even if killed
        self._db.execute("PRAGMA journal_mode = OFF")
        self._db.execute("PRAGMA cache_size = -16384")
        self._db.execute("CREATE TABLE map (key TEXT PRIMARY KEY, value BLOB)")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._db.close()

    def add(self, key: str, value: object) -> bool:
        """False, with no change, if the key is already there."""
        row = (key, msgspec.msgpack.encode(value))
        return self._db.execute("INSERT OR IGNORE INTO map VALUES (?, ?)", row).rowcount == 1

    def put(self, key: str, value: object) -> None:
        """Sets the value. A key keeps its place in `items`."""
        row = (key, msgspec.msgpack.encode(value))
        self._db.execute("INSERT INTO map VALUES (?1, ?2) ON CONFLICT (key) DO UPDATE SET value = ?2", row)

    def get(self, key: str) -> Any:
        row = self._db.execute("SELECT value FROM map WHERE key = ?", (key,)).fetchone()
        return row and msgspec.msgpack.decode(row[0])

    def starting(self, prefix: str) -> list[Any]:
        """The values of the keys that start so."""
        query = "SELECT value FROM map WHERE key >= ?1 AND key < ?1 || char(0x10FFFF)"
        return [msgspec.msgpack.decode(value) for (value,) in self._db.execute(query, (prefix,))]

    def items(self) -> Iterator[tuple[str, Any]]:
        """In the order of their first arrival."""
        for key, value in self._db.execute("SELECT key, value FROM map ORDER BY rowid"):
            yield key, msgspec.msgpack.decode(value)
