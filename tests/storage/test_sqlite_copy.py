"""A copy of a database is whole and current, whatever its writer does between two of the copier's reads."""

import os
import random
import shutil
import sqlite3
from contextlib import closing

import pytest

from hedgerow.errors import Unavailable
from hedgerow.storage.folder_refs import sqlite_copy

ROWS = 12


class Writer:
    """Each commit stamps a few rows, of a page each, with its number. A copy must equal one of the `states`."""

    def __init__(self, path, chance, version):
        self.path, self.chance, self.db = path, chance, None
        self.states = [[0] * ROWS]
        with closing(sqlite3.connect(path, isolation_level=None)) as db:
            db.executescript("PRAGMA journal_mode = WAL; CREATE TABLE rows (stamp, padding)")
            db.execute(f"PRAGMA user_version = {version}")
            db.executemany("INSERT INTO rows VALUES (0, zeroblob(3000))", [()] * ROWS)

    def act(self):
        if self.db is None:
            self.db = sqlite3.connect(self.path)
            self.db.execute("PRAGMA synchronous = OFF")
        state = list(self.states[-1])
        with self.db:
            for row in self.chance.sample(range(ROWS), 2):
                state[row] = len(self.states)
                self.db.execute("UPDATE rows SET stamp = ? WHERE rowid = ?", (state[row], row + 1))
        self.states.append(state)
        if (draw := self.chance.random()) < 0.2:
            self.db.execute("PRAGMA wal_checkpoint")
        elif draw < 0.4:
            self.db.close()
            self.db = None


@pytest.mark.parametrize("is_local", [False, True], ids=["shared", "local"])
@pytest.mark.parametrize("version", [0, 1], ids=["by the WAL", "by its index"])
@pytest.mark.parametrize("seed", range(4))
def test_a_copy_is_a_state_that_the_database_had_during_the_call(
    tmp_path, monkeypatch, seed, version, is_local
):
    chance = random.Random(seed)
    writer = Writer(tmp_path / "db", chance, version)
    copy, answered = sqlite_copy.SqliteCopy(writer.path, "PRAGMA page_count", is_local), 0
    read = copy._read

    def read_in_two_steps(path, count=-1):
        before = read(path, count)
        while chance.random() < 0.3:
            writer.act()
        cut = chance.randrange(len(before) + 1) // 4096 * 4096
        return before[:cut] + read(path, count)[cut:]

    monkeypatch.setattr(copy, "_read", read_in_two_steps)
    for _ in range(150):
        oldest = len(writer.states) - 1
        try:
            found = [stamp for (stamp,) in copy.current().execute("SELECT stamp FROM rows ORDER BY rowid")]
        except Unavailable:
            continue
        assert found in writer.states[oldest:]
        answered += 1
    assert answered > 100


@pytest.mark.parametrize("put", [os.replace, shutil.copy2])
def test_another_database_with_as_many_commits_is_not_taken_for_the_same(tmp_path, put):
    for age, name in enumerate(["old", "new"]):
        with closing(sqlite3.connect(tmp_path / name)) as db:
            db.execute(f"CREATE TABLE rows AS SELECT 1 AS stamp, '{name}' AS name")
        os.utime(tmp_path / name, (age, age))
    copy = sqlite_copy.SqliteCopy(tmp_path / "old", "SELECT 1")
    assert copy.current().execute("SELECT name FROM rows").fetchall() == [("old",)]
    put(tmp_path / "new", tmp_path / "old")
    assert copy.current().execute("SELECT name FROM rows").fetchall() == [("new",)]
