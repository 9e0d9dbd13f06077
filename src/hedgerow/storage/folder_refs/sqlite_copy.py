"""Reads a SQLite database that another host may be writing, with no lock and no right to write.

A commit is appended to the write-ahead log (WAL), synced, and counted in the WAL's index. Later its pages go to the
main file, and only then does the WAL start again, under a new salt. So the main file, even half changed, and then as
much of the WAL as the index counts, make a whole database, if the salt stayed the same while they were read.
"""

import os
import sqlite3
import tempfile
from contextlib import closing
from pathlib import Path

from hedgerow.errors import Unavailable
from hedgerow.storage import locks
from hedgerow.storage.folder_refs import sqlite_layout as layout
from hedgerow.storage.folder_refs.sqlite_layout import WAL_HEADER_BYTES, Index
from hedgerow.storage.mounts import forget_names, refresh

_ATTEMPTS = 10


class SqliteCopy:
    def __init__(self, path: Path, head_query: str, is_local: bool = False) -> None:
        """`head_query` gives the number of a page. Every commit must change that one, or one before it."""
        self.path, self._wal_path, self._index_path = layout.files_of(path)
        self._unlocked_uri = f"{self.path.absolute().as_uri()}?immutable=1"
        self._head_query = head_query
        self._is_local = is_local
        self._db: sqlite3.Connection | None = None
        self._wal = self._head = b""
        self._counted_by: Index | None = None
        self._stamp: tuple[int, ...] = ()

    def current(self) -> sqlite3.Connection:
        """A database in memory, with every commit that was acknowledged before this call, and only commits."""
        if self._db and self._is_current():
            return self._db
        self.close()
        self._stamp = _stamp(self.path)
        main, self._wal, self._counted_by = self._read_whole()
        try:
            with tempfile.TemporaryDirectory(prefix="hedgerow-") as folder:
                Path(folder, "db").write_bytes(main)
                Path(folder, "db-wal").write_bytes(self._wal)
                db = _in_memory(Path(folder, "db").as_uri())
        except (OSError, sqlite3.OperationalError):  # With no room for those, the main file may do alone.
            if len(self._wal) > WAL_HEADER_BYTES:
                raise
            self._require_current_pages()
            db = _in_memory(self._unlocked_uri)
            if self._read_whole()[:2] != (main, self._wal):
                db.close()
                raise
        self._head = b""
        if len(self._wal) <= WAL_HEADER_BYTES:
            for (last_page,) in db.execute(self._head_query).fetchall():
                self._head = main[: last_page * db.execute("PRAGMA page_size").fetchone()[0]]
        self._db = db
        return db

    def close(self) -> None:
        if self._db:
            self._db.close()
        self._db, self._wal, self._counted_by = None, b"", None

    def _is_current(self) -> bool:
        if self._counted_by:
            return (self._index(), self._wal_header()) == (self._counted_by, self._wal[:WAL_HEADER_BYTES])
        wal = self._read(self._wal_path)
        if len(wal) > WAL_HEADER_BYTES:
            return wal == self._wal
        if _stamp(self.path) != self._stamp:  # Another database may have had as many commits.
            return False
        return bool(self._head) and self._read(self.path, len(self._head)) == self._head

    def _require_current_pages(self) -> None:
        """SQLite reads through the cache."""
        with self.path.open("rb") as file:
            if not (self._is_local or locks.are_current(file.fileno())):
                raise Unavailable(f"this host has old pages of {self.path} in use, and no room for a copy")

    def _read_whole(self) -> tuple[bytes, bytes, Index | None]:
        """The main file, the part of the WAL that has committed, and the index that says so."""
        for _ in range(_ATTEMPTS):
            is_damaged = False
            header, earlier = self._wal_header(), self._index()
            main, index, wal = self._read(self.path), self._index(), self._read(self._wal_path)
            if not header == wal[:WAL_HEADER_BYTES] == self._wal_header():
                continue
            if not header:  # With no WAL before or after, a writer may still have come and gone.
                if main == self._read(self.path) and not self._wal_header():
                    return main, b"", None
            elif not layout.is_fenced(main):  # The index may lag.
                if not layout.is_fenced(self._read(self.path, layout.MAIN_HEADER_BYTES)):
                    return main, wal, None
            elif index is None:  # The next process to open it will take the whole WAL.
                if earlier is None and self._index() is None:
                    return main, wal, None
            elif earlier and earlier.salt == index.salt:
                is_damaged = index.finds_damage(wal)
                if not is_damaged and (committed := index.committed(wal)) is not None:
                    return main, committed or header, index
        if is_damaged:
            raise sqlite3.DatabaseError(layout.DAMAGED_WAL)
        raise Unavailable(f"{self.path} changes too fast to be read from here")

    def _wal_header(self) -> bytes:
        return self._read(self._wal_path, WAL_HEADER_BYTES)

    def _index(self) -> Index | None:
        return Index.parse(self._read(self._index_path, layout.INDEX_HEADER_BYTES))

    def _read(self, path: Path, count: int = -1) -> bytes:
        """What the file server has now. A file that is absent reads as empty."""
        refresh(path.parent, path)
        # A failed look-up may be remembered, where a listing is not.
        if path.name not in os.listdir(path.parent):
            return b""
        if not (self._is_local or path.exists()):
            forget_names(path)
        try:
            with path.open("rb") as file:
                locks.forget_pages(file.fileno())
                return file.read(count) if self._is_local else locks.read_past(file.fileno(), count)
        except FileNotFoundError:
            if path.name in os.listdir(path.parent):
                raise
            return b""


def _in_memory(uri: str) -> sqlite3.Connection:
    with closing(sqlite3.connect(uri, uri=True)) as source:
        source.execute("PRAGMA synchronous = OFF")
        db = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
        source.backup(db)
    return db


def _stamp(path: Path) -> tuple[int, ...]:
    refresh(path.parent, path)
    try:
        found = path.stat()
    except FileNotFoundError:
        return ()
    return found.st_dev, found.st_ino, found.st_mtime_ns, found.st_ctime_ns
