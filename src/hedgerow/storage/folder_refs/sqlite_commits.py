"""Many guarded commits as one SQL statement.

Python gives up the interpreter lock several times for each statement, and may wait milliseconds to get it back. A
transaction of many would keep every other process from writing all that time. So a batch is one `INSERT`, whose
triggers judge and apply each commit in turn. Its text never changes, since compiling the triggers takes longer than
running them.
"""

import sqlite3
import threading
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from typing import TypeAlias

from msgspec import json

from hedgerow.storage.folder_refs import sqlite_checks
from hedgerow.storage.refs import Guard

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
        SELECT RAISE(ABORT, '{sqlite_checks.DISAGREEMENT}') WHERE (
            SELECT rowid, revision, checksum,
                NEW.kind = 'guard' AND (value IS NEW.operand) != (checksum - revision IS NEW.digest)
            FROM {sqlite_checks.BY_FIRST_INDEX} WHERE key = NEW.key
        ) IS NOT (SELECT rowid, revision, checksum, 0 FROM {sqlite_checks.BY_SECOND_INDEX} WHERE key = NEW.key);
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
    has_checksums = sqlite_checks.has_checksums(db)
    if not has_checksums and (upgrades or not db.execute("SELECT 1 FROM refs LIMIT 1").fetchall()):
        sqlite_checks.add_checksums(db)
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
            0 if given is None or isinstance(given, int) else sqlite_checks.digest(name, given),
        )
