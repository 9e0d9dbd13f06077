"""Finding damage in the refs, since SQLite has no checksums in its main file.

A row's checksum shows a damaged key, value or revision. But a row that damage hides is never read. So the keys are in
two indexes, which share no page, and every read and commit requires that both give the same rows.
"""

import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from itertools import zip_longest
from typing import Any, TypeAlias

from xxhash import xxh3_64_intdigest

from hedgerow.storage.refs import Entry, up_to_bytes

BY_FIRST_INDEX = "refs INDEXED BY sqlite_autoindex_refs_1"
BY_SECOND_INDEX = "refs INDEXED BY second_index"
DISAGREEMENT = "its two indexes of keys disagree"

_Row: TypeAlias = tuple[Any, ...]

_FROM_BOTH = f"""
    SELECT 0, 0, 0, group_concat(checksum) FROM (SELECT checksum FROM {BY_SECOND_INDEX} {{0}})
    UNION ALL SELECT * FROM (SELECT * FROM {BY_FIRST_INDEX} {{0}})
"""
"""One statement, so that both indexes are read at one instant. Its first row lists what the second index holds."""
_ADD = """
    BEGIN IMMEDIATE;
    ALTER TABLE refs ADD COLUMN checksum INTEGER;
    UPDATE refs SET checksum = digest(CAST(key AS BLOB), value) + revision;
    CREATE INDEX second_index ON refs (key, revision, checksum);
    ALTER TABLE clock ADD COLUMN complement INTEGER;
    INSERT OR REPLACE INTO clock SELECT 1, revision, ~revision FROM clock;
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


def select(
    db: sqlite3.Connection, clauses: str, arguments: Sequence[object], most_bytes: float
) -> list[tuple[str, Entry]]:
    """The rows that these clauses choose, up to `most_bytes`. They must order them by key."""
    try:
        rows = db.execute(_FROM_BOTH.format(clauses), [*arguments, *arguments])
    except sqlite3.OperationalError:
        with closing(db.execute(f"SELECT * FROM refs {clauses}", arguments)) as rows:
            if len(rows.description) == 3:  # The file is from before format 6.
                return up_to_bytes(_checked(rows), most_bytes)
        rows = db.execute(
            _FROM_BOTH.format(clauses), [*arguments, *arguments]
        )  # It may have been upgraded just now.
    with closing(rows):
        listed = next(rows)[-1]
        return up_to_bytes(_checked(_as_listed(rows, listed.split(",") if listed else [])), most_bytes)


def _as_listed(rows: Iterable[_Row], checksums: list[str]) -> Iterator[_Row]:
    for row, checksum in zip_longest(rows, checksums):
        if row is None or str(row[-1]) != checksum:
            raise sqlite3.DatabaseError(DISAGREEMENT)
        yield row


def _checked(rows: Iterable[_Row]) -> Iterator[tuple[str, Entry]]:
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
        for _ in _checked(rows):
            pass
