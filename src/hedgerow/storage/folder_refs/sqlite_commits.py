"""Many guarded commits as one SQL statement.

Python gives up the interpreter lock several times for each statement, and may wait milliseconds to get it back. A
transaction of many would keep every other process from writing all that time. So a batch is one `INSERT`, whose
triggers judge and apply each commit in turn. It is a script, which gives the lock up once, and has no parameters.
"""

import sqlite3
from collections.abc import Iterator, Mapping, Sequence

from hedgerow.storage.folder_refs import sqlite_checks
from hedgerow.storage.refs import Guard

_SETUP = """
    PRAGMA temp_store = MEMORY;
    CREATE TEMP VIEW steps (kind, key, operand, digest) AS SELECT 0, 0, 0, 0;
    CREATE TEMP TABLE guards (key TEXT, guard);
    CREATE TEMP TABLE changes (key TEXT, value, digest);
    CREATE TEMP TABLE verdicts (number INTEGER PRIMARY KEY, revision);
    CREATE TEMP TRIGGER note INSTEAD OF INSERT ON steps WHEN NEW.kind != 'end' BEGIN
        INSERT INTO guards SELECT NEW.key, NEW.operand WHERE NEW.kind = 'guard';
        INSERT INTO changes SELECT NEW.key, NEW.operand, NEW.digest WHERE NEW.kind = 'change';
    END;
"""
_APPLY = """
    DROP TRIGGER IF EXISTS temp.apply;
    CREATE TEMP TRIGGER apply INSTEAD OF INSERT ON steps WHEN NEW.kind = 'end' BEGIN
        INSERT OR REPLACE INTO verdicts SELECT NEW.operand, (revision + 1) * NOT EXISTS (
            SELECT 1 FROM guards LEFT JOIN refs USING (key)
            WHERE guard IS NOT (CASE typeof(guard) WHEN 'blob' THEN value ELSE coalesce(refs.revision, 0) END)
        ) FROM clock;
        DELETE FROM changes WHERE NOT (SELECT revision FROM verdicts WHERE number = NEW.operand);
        INSERT OR REPLACE INTO clock SELECT 1, revision FROM verdicts WHERE number = NEW.operand AND revision;
        DELETE FROM refs WHERE key IN (SELECT key FROM changes WHERE value IS NULL);
        INSERT OR REPLACE INTO refs SELECT key, value, revision {checksum} FROM changes, clock
            WHERE value IS NOT NULL;
        DELETE FROM guards;
        DELETE FROM changes;
    END;
"""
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
    db.executescript(_SETUP)


def adapt(db: sqlite3.Connection, upgrades: bool) -> bool:
    """Make this connection's commits suit the table, and return whether that has checksums. Hold the writing lock.

    An empty table gets them. One with rows gets them if this `upgrades` it.
    """
    has_checksums = sqlite_checks.has_checksums(db)
    if not has_checksums and (upgrades or not db.execute("SELECT 1 FROM refs LIMIT 1").fetchall()):
        sqlite_checks.add_checksums(db)
        has_checksums = True
    db.executescript(_APPLY.format(checksum=", digest + revision" if has_checksums else ""))
    return has_checksums


def spell(guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> str:
    """A commit as rows of SQL. All that comes from outside is in hex."""
    return "".join([*_rows("guard", guards), *_rows("change", changes)])


def commit_all(db: sqlite3.Connection, spelled: Sequence[str]) -> list[int | None]:
    """The revision of each commit, or None where a guard failed."""
    rows = ",".join(f"{steps}('end',NULL,{number},0)" for number, steps in enumerate(spelled))
    reported: list[str] = []
    db.create_function("report", 1, reported.append)
    db.executescript(
        f"INSERT INTO steps VALUES {rows};"
        f"SELECT report(group_concat(number || ' ' || revision)) FROM verdicts WHERE number < {len(spelled)}"
    )
    verdicts = dict(pair.split() for pair in reported[0].split(","))
    return [int(verdicts[str(number)]) or None for number in range(len(spelled))]


def _rows(kind: str, operands: Mapping[str, Guard | None]) -> Iterator[str]:
    for key, given in operands.items():
        operand = "NULL" if given is None else f"{given:d}" if isinstance(given, int) else f"x'{given.hex()}'"
        name = key.encode()
        digest = (
            sqlite_checks.digest(name, given) if kind == "change" and not isinstance(given, int | None) else 0
        )
        yield f"('{kind}',CAST(x'{name.hex()}' AS TEXT),{operand},{digest}),"
