"""Finding damage in the refs, since SQLite has no checksums in its main file.

A row's checksum shows a damaged key, value or revision. Only SQLite's own check shows a row that damage hides.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing
from typing import Any

from xxhash import xxh3_64_intdigest

from hedgerow.storage.refs import Entry

_ADD = """
    BEGIN IMMEDIATE;
    ALTER TABLE refs ADD COLUMN checksum INTEGER;
    UPDATE refs SET checksum = digest(CAST(key AS BLOB), value) + revision;
    COMMIT;
"""


def digest(key: bytes, value: bytes) -> int:
    """A row's checksum is this plus its revision. With 62 bits, the sum fits SQLite's integers."""
    return xxh3_64_intdigest(value, xxh3_64_intdigest(key)) >> 2


def has_checksums(db: sqlite3.Connection) -> bool:
    return len(db.execute("PRAGMA table_info(refs)").fetchall()) > 3


def add_checksums(db: sqlite3.Connection) -> None:
    """Every commit of an earlier release fails from then on, since it gives no value for the new column."""
    require_sound_trees(db)
    db.create_function("digest", 2, digest)
    with db:
        db.executescript(_ADD)


def checked(rows: Iterable[tuple[Any, ...]]) -> Iterator[tuple[str, Entry]]:
    """The entries in whole rows of `refs`. Those of a file from before format 6 have no checksum."""
    for key, value, revision, *checksum in rows:
        is_typed = type(key) is str and type(value) is bytes and type(revision) is int
        if not is_typed or (checksum and checksum[0] != digest(key.encode(), value) + revision):
            raise sqlite3.DatabaseError(f"the row {key!r} fails its checksum")
        yield key, Entry(value, revision)


def require_sound_trees(db: sqlite3.Connection) -> None:
    """Raise unless every row can be found by its key, and no revision will be given again."""
    db.execute("PRAGMA shrink_memory")  # Other connections read the file, and not this one's cached pages.
    if (found := db.execute("PRAGMA integrity_check(1)").fetchall()) != [("ok",)]:
        raise sqlite3.DatabaseError(found[0][0].splitlines()[-1])
    query = "SELECT one, revision >= (SELECT coalesce(max(revision), 0) FROM refs) FROM clock"
    if db.execute(query).fetchall() != [(1, 1)]:
        raise sqlite3.DatabaseError("its count of commits is behind its rows")


def require_sound(db: sqlite3.Connection) -> None:
    require_sound_trees(db)
    with closing(db.execute("SELECT * FROM refs")) as rows:
        for _ in checked(rows):
            pass
