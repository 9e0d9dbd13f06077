"""The SQLite database in which a catalog outlasts its keeper. Only the keeper writes to it.

A power cut takes it back to an earlier commit, which is as an old disk would be. Whoever finds it damaged removes it,
and the keeper then makes another.
"""

import sqlite3
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_digest

from hedgerow.cluster.replicas.messages import Cursor, Era
from hedgerow.cluster.replicas.names import Entries, entries_in, joined, of_names, without
from hedgerow.errors import Unavailable
from hedgerow.util.tasks import Cache

BATCH_NAMES = 4096
_EDITION = 1
"""It seeds the checksums, so the catalog of an earlier release is made again."""

_SCHEMA = """
PRAGMA journal_mode = WAL;
BEGIN;
CREATE TABLE summary (id INTEGER PRIMARY KEY, data BLOB, checksum BLOB);
CREATE TABLE batches (position INTEGER PRIMARY KEY, epoch INTEGER, data BLOB, checksum BLOB);
CREATE INDEX batches_by_epoch ON batches (epoch);
CREATE TABLE epochs (number INTEGER PRIMARY KEY, stamp, objects, misplaced, stored_bytes, is_watched, is_weighed);
CREATE INDEX watched ON epochs (number) WHERE is_watched;
CREATE INDEX unweighed ON epochs (number) WHERE NOT is_weighed;
CREATE INDEX misplacing ON epochs (number) WHERE misplaced;
CREATE TABLE sizes (epoch, name, bytes, PRIMARY KEY (epoch, name)) WITHOUT ROWID;
"""


class Summary(msgspec.Struct):
    id: str
    version: int = 0
    """Of the map that the keeper follows. It has listed all older puts, and does no more older drops."""
    era: Era = (0, 0)
    uncounted_before: int = 0
    """The epochs before this have their counts of the misplaced from an older layout."""
    feed_id: bytes = b""
    end: int = 0
    """The position of the last batch of names."""
    earlier: list[Cursor] = []
    """The feeds of the last starts, each with the position up to which this one agrees with it."""
    scans: int = 0
    takings: int = 0
    """How often the keeper has taken notes of changes."""
    followed: dict[str, Cursor] = {}
    """For each other node, where the next start goes on in its feed, if that is in the same era."""
    objects: int = 0
    misplaced: int = 0
    stored_bytes: int = 0


class Epoch(NamedTuple):
    number: int
    stamp: bytes | None = None
    """Of its folder and log when they were listed, unless they could change without changing it."""
    objects: int = 0
    misplaced: int = 0
    stored_bytes: int = 0
    is_watched: bool = True
    """Whether every scan looks at it."""
    is_weighed: bool = True


class Reading:
    """Its calls raise `sqlite3.DatabaseError` on damage."""

    def __init__(self, db: sqlite3.Connection) -> None:
        self._db = db

    def saved_summary(self) -> Summary:
        data, checksum = self._db.execute("SELECT data, checksum FROM summary").fetchone() or (None, None)
        return msgspec.msgpack.decode(_verified(0, data, checksum), type=Summary)

    def epoch(self, number: int) -> Epoch:
        row = self._db.execute("SELECT * FROM epochs WHERE number = ?", [number]).fetchone()
        return Epoch._make(row) if row else Epoch(number)

    def entries(self, epoch: int, after: int = 0) -> Entries:
        """Those in the batches `after` a position, in no order."""
        return joined(entries for _, entries in self._batches("epoch = ? AND position > ?", epoch, after))

    def numbers(self, first: int = 0, last: int = 1 << 32) -> Iterator[int]:
        """Those of the epochs, in order."""
        query = "SELECT number FROM epochs WHERE number BETWEEN ? AND ? ORDER BY number"
        return (number for (number,) in self._db.execute(query, [first, last]))

    def batches_after(self, position: int) -> Iterator[tuple[int, Entries]]:
        return self._batches("position > ?", position)

    def _batches(self, condition: str, *values: int) -> Iterator[tuple[int, Entries]]:
        query = f"SELECT position, data, checksum FROM batches WHERE {condition} ORDER BY position"
        for position, data, checksum in self._db.execute(query, values):
            yield position, entries_in(_verified(position, data, checksum))


@contextmanager
def reading(path: Path) -> Iterator[Reading]:
    """The last commit, for any process."""
    try:
        inode = path.stat().st_ino
        with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", 0.1, uri=True)) as db:
            db.execute("BEGIN")
            yield Reading(db)
            if path.stat().st_ino != inode:  # We may have read the log of its successor.
                raise FileNotFoundError
    except (OSError, sqlite3.OperationalError) as error:
        raise Unavailable(f"the keeper has not listed the objects yet: {error}") from None
    except sqlite3.DatabaseError as error:
        path.unlink(missing_ok=True)
        raise Unavailable(f"{path} was damaged: {error}") from None


class CatalogFile(Reading):
    """Changes, those to `summary` included, take effect together at `save`."""

    def __init__(self, path: Path, new: Summary | None = None) -> None:
        """With `new`, it replaces whatever is there."""
        for suffix in ("", "-wal", "-shm") if new else ():
            Path(f"{path}{suffix}").unlink(missing_ok=True)
        super().__init__(sqlite3.connect(path, check_same_thread=False))
        self._path = path
        try:
            self._db.executescript(f"PRAGMA synchronous = NORMAL; {_SCHEMA if new else ''}")
            self.summary = new or self.saved_summary()
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self._db.close()

    def save(self, *, durably: bool = False) -> None:
        data = msgspec.msgpack.encode(self.summary)
        self._db.execute("REPLACE INTO summary VALUES (0, ?, ?)", [data, _checksum(0, data)])
        self._db.commit()
        if durably:  # Syncing any commit syncs those before it.
            self._db.executescript(
                "PRAGMA synchronous = FULL; PRAGMA user_version = 1; PRAGMA synchronous = NORMAL"
            )

    def check_saved(self) -> None:
        """Just after `save`: other processes must read what this one, which has a cache, has written."""
        with reading(self._path) as saved:
            if saved.saved_summary() != self.summary:
                raise sqlite3.DatabaseError(f"{self._path} was replaced")

    def epochs(self, condition: str, limit: int = -1) -> list[Epoch]:
        """The newest first."""
        query = f"SELECT * FROM epochs WHERE {condition} ORDER BY number DESC LIMIT ?"
        return list(map(Epoch._make, self._db.execute(query, [limit])))

    def objects_after(self, epoch: int) -> int:
        (count,) = self._db.execute("SELECT sum(objects) FROM epochs WHERE number > ?", [epoch]).fetchone()
        return count or 0

    def watch(self, numbers: list[int], *, if_new: bool = False) -> None:
        known = "NOTHING" if if_new else "UPDATE SET is_watched = 1"
        statement = f"INSERT INTO epochs VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT (number) DO {known}"
        self._db.executemany(statement, map(Epoch, numbers))

    def update(self, number: int, **changes: object) -> None:
        """An epoch with nothing to remember is dropped."""
        old = self.epoch(number)
        new = old._replace(**changes)  # type: ignore[arg-type]
        self.summary.objects += new.objects - old.objects
        self.summary.misplaced += new.misplaced - old.misplaced
        self.summary.stored_bytes += new.stored_bytes - old.stored_bytes
        if new.stamp or new.objects or new.stored_bytes or new.is_watched:
            self._db.execute("REPLACE INTO epochs VALUES (?, ?, ?, ?, ?, ?, ?)", new)
        else:
            self._db.execute("DELETE FROM epochs WHERE number = ?", [number])

    def resized(self, epoch: int, sizes: dict[str, int]) -> list[str]:
        """Record the sizes of an epoch's files. Returns the names that had another."""
        known = dict(self._db.execute("SELECT name, bytes FROM sizes WHERE epoch = ?", [epoch]))
        changed = [(epoch, name, size) for name, size in sizes.items() if known.get(name) != size]
        self._db.executemany("REPLACE INTO sizes VALUES (?, ?, ?)", changed)
        gone = ((epoch, name) for name in known.keys() - sizes.keys())
        self._db.executemany("DELETE FROM sizes WHERE epoch = ? AND name = ?", gone)
        return [name for _, name, _ in changed if name in known]

    def epoch_with_files_before(self, epoch: int) -> int:
        """0 if there is none."""
        (found,) = self._db.execute("SELECT max(epoch) FROM sizes WHERE epoch < ?", [epoch]).fetchone()
        return found or 0

    def append(self, epoch: int, names: Entries) -> None:
        for start in range(0, len(names), BATCH_NAMES):
            self.summary.end += 1
            self._put(self.summary.end, epoch, names[start : start + BATCH_NAMES])

    def remove(self, epoch: int, sorted_gone: Entries) -> None:
        for position, names in list(self._batches("epoch = ?", epoch)):
            if not len(kept := without(names, sorted_gone)):
                self._db.execute("DELETE FROM batches WHERE position = ?", [position])
            elif len(kept) < len(names):
                self._put(position, epoch, kept)

    def _put(self, position: int, epoch: int, names: Entries) -> None:
        row = position, epoch, (data := names.tobytes()), _checksum(position, data)
        self._db.execute("REPLACE INTO batches VALUES (?, ?, ?, ?)", row)


def _checksum(position: int, data: bytes) -> bytes:
    return xxh3_64_digest(data, _EDITION << 56 | position)


def _verified(position: int, data: object, checksum: object) -> bytes:
    if not isinstance(data, bytes) or _checksum(position, data) != checksum:
        raise sqlite3.DatabaseError("a checksum does not match")
    return data


# ------------------------------------------------------------------------------------------------------------
# Finds a few names in the keeper's catalog, without reading their epoch again for each question.

CACHED_BYTES = 64 << 20
_MOST_RUNS = 16
_RUN_BYTES = 300


class _Known(NamedTuple):
    """An epoch's entries in sorted runs, up to a position in one keeper's feed."""

    feed_id: bytes
    end: int
    runs: list[Entries]


class Seen:
    """Looks up objects in the catalog. Any thread may use it."""

    def __init__(self, catalog: Path) -> None:
        self._catalog = catalog
        self._epochs = Cache[_Known](CACHED_BYTES)
        self._lock = threading.Lock()

    def entries(self, epoch: int, names: Entries) -> Entries:
        """The entries of these objects, as of the catalog's last commit. Raises `Unavailable` if there is no
        catalog."""
        # One reader at a time, since SQLite cannot restart its log while readers overlap.
        with self._lock, reading(self._catalog) as catalog:
            return joined(of_names(run, names) for run in self._runs(catalog, epoch))

    def _runs(self, catalog: Reading, epoch: int) -> list[Entries]:
        summary, runs = catalog.saved_summary(), None
        if (known := self._epochs.get(epoch)) and known.feed_id == summary.feed_id:
            new = catalog.entries(epoch, after=known.end)
            runs = [*known.runs, np.sort(new, kind="stable")] if len(new) else known.runs
        # An old batch can only shrink, so the count shows whether any has changed.
        if runs is None or sum(map(len, runs)) != catalog.epoch(epoch).objects:
            runs = [np.sort(catalog.entries(epoch), kind="stable")]
        elif len(runs) > _MOST_RUNS:
            runs = [np.sort(joined(runs), kind="stable")]
        size_bytes = min(sum(run.nbytes + _RUN_BYTES for run in runs), CACHED_BYTES)
        self._epochs.put(epoch, _Known(summary.feed_id, summary.end, runs), size_bytes)
        return runs
