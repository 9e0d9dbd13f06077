"""Reads a SQLite database that another host may be writing, with no lock and no right to write.

A commit is appended to the write-ahead log (WAL) and synced. Later its pages go to the main file, and only then does
the WAL start again, under a new header. So the main file, even half changed, and then the WAL make a whole
database, provided that the header stayed the same while they were read. See https://sqlite.org/fileformat2.html.
"""

import os
import sqlite3
import tempfile
from contextlib import closing
from pathlib import Path

from hedgerow.errors import Unavailable
from hedgerow.storage.mounts import refresh

_WAL_HEADER_BYTES = 32
_ATTEMPTS = 10


class SqliteCopy:
    """Closing a file drops its process's locks on it, so no connection of this process may have the database open."""

    def __init__(self, path: Path, version_query: str) -> None:
        """The answer to `version_query` must change with every commit."""
        self._path = path
        self._wal_path = path.with_name(path.name + "-wal")
        self._version_query = version_query
        self._db: sqlite3.Connection | None = None
        self._wal = b""

    def current(self) -> sqlite3.Connection:
        """A database in memory, with every commit that was acknowledged before this call."""
        if self._db and self._is_current(self._db):
            return self._db
        self.close()
        main, self._wal = self._read_whole()
        with tempfile.TemporaryDirectory(prefix="hedgerow-") as folder:
            Path(folder, "db").write_bytes(main)
            Path(folder, "db-wal").write_bytes(self._wal)
            with closing(sqlite3.connect(Path(folder, "db"))) as source:
                source.execute("PRAGMA synchronous = OFF")
                db = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
                source.backup(db)
        self._db = db
        return db

    def close(self) -> None:
        if self._db:
            self._db.close()
        self._db, self._wal = None, b""

    def _is_current(self, db: sqlite3.Connection) -> bool:
        wal = _read(self._wal_path)
        if len(wal) > _WAL_HEADER_BYTES:
            return wal == self._wal
        refresh(self._path)
        try:
            with closing(sqlite3.connect(f"{self._path.absolute().as_uri()}?immutable=1", uri=True)) as main:
                version = main.execute(self._version_query).fetchall()
            return version == db.execute(self._version_query).fetchall()
        except sqlite3.Error:
            return False

    def _read_whole(self) -> tuple[bytes, bytes]:
        for _ in range(_ATTEMPTS):
            header = _read(self._wal_path, _WAL_HEADER_BYTES)
            main, wal = _read(self._path), _read(self._wal_path)
            # With no WAL before or after, a writer may still have come and gone.
            if header == wal[:_WAL_HEADER_BYTES] == _read(self._wal_path, _WAL_HEADER_BYTES) and (
                header or (main == _read(self._path) and not _read(self._wal_path, _WAL_HEADER_BYTES))
            ):
                return main, wal
        raise Unavailable(f"{self._path} changes too fast to be read from here")


def _read(path: Path, count: int = -1) -> bytes:
    """What the file server has now. A file that is absent reads as empty."""
    refresh(path.parent, path)
    if path.name not in os.listdir(
        path.parent
    ):  # A failed look-up may be remembered, where a listing is not.
        return b""
    try:
        with path.open("rb") as file:
            return file.read(count)
    except FileNotFoundError:
        if path.name in os.listdir(path.parent):
            raise
        return b""
