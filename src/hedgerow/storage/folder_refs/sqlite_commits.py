"""The tables of a folder's refs: their checksums, and many guarded commits as one SQL statement."""

import sqlite3
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing
from functools import partial
from itertools import zip_longest
from typing import Any, TypeAlias

from msgspec import json
from xxhash import xxh3_64_intdigest

from hedgerow.storage.refs import Entry, Guard, up_to_bytes

# ------------------------------------------------------------------------------------------------------------
# Finding damage in the refs, since SQLite has no checksums in its main file.
#
# A row's checksum shows a damaged key, value or revision. But a row that damage hides is never read. So the keys are in
# two indexes, which share no page, and every read and commit requires that both give the same rows.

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


def keeps_checksums(db: sqlite3.Connection) -> bool:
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


# ------------------------------------------------------------------------------------------------------------
# Many guarded commits as one SQL statement.
#
# Python gives up the interpreter lock several times for each statement, and may wait milliseconds to get it back. A
# transaction of many would keep every other process from writing all that time. So a batch is one `INSERT`, whose
# triggers judge and apply each commit in turn. Its text never changes, since compiling the triggers takes longer than
# running them.

Step: TypeAlias = tuple[str, bytes, Guard | None, int]
"""A guard or a change: which of them it is, its key, its operand, and the digest of that key and value."""

_reported = threading.local()
"""The verdicts of this thread's last batch, which its statement reports through a function."""

_SETUP = """
    PRAGMA temp_store = MEMORY;
    CREATE TEMP VIEW steps (kind, key, operand, digest) AS SELECT 0, 0, 0, 0;
    CREATE TEMP TABLE guards (key TEXT, guard);
    CREATE TEMP TABLE changes (key TEXT, value, digest);
    CREATE TEMP TABLE verdicts (number INTEGER PRIMARY KEY, revision);
    CREATE TEMP TRIGGER report INSTEAD OF INSERT ON steps WHEN NEW.kind = 'report' BEGIN
        SELECT report(group_concat(number || ' ' || revision)) FROM verdicts WHERE number < NEW.operand;
    END;
"""
_COMMIT = """
    INSERT INTO steps SELECT
        json_extract(value, '$[0]'),
        CAST(substr(?2, json_extract(value, '$[1]'), json_extract(value, '$[2]')) AS TEXT),
        coalesce(
            json_extract(value, '$[3]'),
            substr(?2, json_extract(value, '$[1]') + json_extract(value, '$[2]'), json_extract(value, '$[4]'))
        ),
        json_extract(value, '$[5]')
    FROM json_each(?1)
"""
"""`?2` holds the keys and values. Each step is `[kind, start, key's length, number, value's length, digest]`."""
_APPLY = """
    DROP TRIGGER IF EXISTS temp.note;
    CREATE TEMP TRIGGER note INSTEAD OF INSERT ON steps WHEN NEW.kind IN ('guard', 'change') BEGIN
        {check_row}
        INSERT INTO guards SELECT NEW.key, NEW.operand WHERE NEW.kind = 'guard';
        INSERT INTO changes SELECT NEW.key, NEW.operand, NEW.digest WHERE NEW.kind = 'change';
    END;
    DROP TRIGGER IF EXISTS temp.apply;
    CREATE TEMP TRIGGER apply INSTEAD OF INSERT ON steps WHEN NEW.kind = 'end' BEGIN
        {check_clock}
        INSERT OR REPLACE INTO verdicts SELECT NEW.operand, (revision + 1) * NOT EXISTS (
            SELECT 1 FROM guards LEFT JOIN refs USING (key)
            WHERE guard IS NOT (CASE typeof(guard) WHEN 'blob' THEN value ELSE coalesce(refs.revision, 0) END)
        ) FROM clock;
        DELETE FROM changes WHERE NOT (SELECT revision FROM verdicts WHERE number = NEW.operand);
        INSERT OR REPLACE INTO clock SELECT 1, revision {complement} FROM verdicts
            WHERE number = NEW.operand AND revision;
        DELETE FROM refs WHERE key IN (SELECT key FROM changes WHERE value IS NULL);
        INSERT OR REPLACE INTO refs SELECT key, value, revision {checksum} FROM changes, clock
            WHERE value IS NOT NULL;
        DELETE FROM guards;
        DELETE FROM changes;
    END;
"""
_CHECKS = {
    "check_row": f"""
        SELECT RAISE(ABORT, '{DISAGREEMENT}') WHERE (
            SELECT rowid, revision, checksum,
                NEW.kind = 'guard' AND (value IS NEW.operand) != (checksum - revision IS NEW.digest)
            FROM {BY_FIRST_INDEX} WHERE key = NEW.key
        ) IS NOT (SELECT rowid, revision, checksum, 0 FROM {BY_SECOND_INDEX} WHERE key = NEW.key);
    """,
    "check_clock": """
        SELECT RAISE(ABORT, 'its count of commits fails its check')
            WHERE NOT EXISTS (SELECT 1 FROM clock WHERE one = 1 AND complement = ~revision);
    """,
    "checksum": ", digest + revision",
    "complement": ", ~revision",
}
"""What format 6 adds to `_APPLY`. A guard's value must equal the row's if, and only if, its digest does."""
_FENCE = """
    BEGIN IMMEDIATE;
    CREATE TRIGGER IF NOT EXISTS fence BEFORE UPDATE ON clock BEGIN
        SELECT RAISE(ABORT, 'only for this release, which is too old: a later one has written to it. Upgrade hedgerow');
    END;
    PRAGMA user_version = 1;
    COMMIT;
"""


def fence(db: sqlite3.Connection) -> None:
    """Fail every later commit of a release before 0.6.0, even in a process that has the file open.

    They all `UPDATE` the clock, where we replace it. They put "refs.sqlite is damaged:" before the message.
    """
    with db:
        db.executescript(_FENCE)


def prepare(db: sqlite3.Connection) -> None:
    db.create_function("report", 1, partial(setattr, _reported, "verdicts"))
    db.executescript(_SETUP)


def adapt(db: sqlite3.Connection, upgrades: bool) -> bool:
    """Make this connection's commits suit the table, and return whether that has checksums. Hold the writing lock.

    An empty table gets them. One with rows gets them if this `upgrades` it.
    """
    has_checksums = keeps_checksums(db)
    if not has_checksums and (upgrades or not db.execute("SELECT 1 FROM refs LIMIT 1").fetchall()):
        add_checksums(db)
        has_checksums = True
    db.executescript(_APPLY.format_map(_CHECKS if has_checksums else dict.fromkeys(_CHECKS, "")))
    return has_checksums


def spell(guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> list[Step]:
    return [*_steps("guard", guards), *_steps("change", changes)]


def commit_all(db: sqlite3.Connection, spelled: Sequence[list[Step]]) -> list[int | None]:
    """The revision of each commit, or None where a guard failed."""
    listed: list[tuple[object, ...]] = []
    data = bytearray(b" ")  # SQLite takes a piece of an empty blob for NULL.
    for number, steps in enumerate(spelled):
        for kind, key, operand, digest in steps:
            start = len(data) + 1
            data += key
            if operand is None or isinstance(operand, int):
                listed.append((kind, start, len(key), operand))
            else:
                listed.append((kind, start, len(key), None, len(operand), digest))
                data += operand
        listed.append(("end", 0, 0, number))
    listed.append(("report", 0, 0, len(spelled)))
    db.execute(_COMMIT, (json.encode(listed).decode(), data))
    verdicts = dict(pair.split() for pair in _reported.verdicts.split(","))
    return [int(verdicts[str(number)]) or None for number in range(len(spelled))]


def _steps(kind: str, operands: Mapping[str, Guard | None]) -> Iterator[Step]:
    for key, given in operands.items():
        name = key.encode()
        yield (
            kind,
            name,
            given,
            0 if given is None or isinstance(given, int) else digest(name, given),
        )
