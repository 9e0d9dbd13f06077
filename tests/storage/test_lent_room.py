"""Spare files that are lent to SQLite lose no commit, and bring none back."""

import asyncio
import math
import os
import random
import shutil
import subprocess
import sys
from contextlib import closing, contextmanager

import pytest

from hedgerow.errors import Unavailable
from hedgerow.storage.folder_refs import sqlite_room
from hedgerow.storage.folder_refs.sqlite import _CLOCK_PAGE, SqliteRefs
from hedgerow.storage.folder_refs.sqlite_copy import SqliteCopy

WRITERS = """
import asyncio, math, os, pathlib, sys
from hedgerow.storage.folder_refs import sqlite, sqlite_room

def counted(real):
    def step(*arguments, **named):
        global steps
        if not (steps := steps - 1):
            os._exit(1)
        return real(*arguments, **named)
    return step

for line in sys.stdin:
    key, is_full, steps, closes = eval(line)
    if not os.fork():
        sqlite_room._FULL_BYTES = math.inf if is_full else 0
        for name in "link", "replace", "unlink", "fsync":
            setattr(os, name, counted(getattr(os, name)))
        asyncio.run((refs := sqlite.SqliteRefs(pathlib.Path(sys.argv[1]))).commit({}, {key: bytes(5000)}))
        if closes:
            refs.disconnect()
        os._exit(0)
    print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
"""


@contextmanager
def opened(main):
    refs = SqliteRefs(main)
    try:
        yield lambda key: asyncio.run(refs.commit({}, {key: b""}))
    finally:
        refs.disconnect()


def put(main, *keys):
    with opened(main) as commit:
        assert all(map(commit, keys))
        return is_lent(main)


def is_lent(main):
    names = f"{main}-wal", main.parent / "writer/room-for-log"
    return all(map(os.path.exists, names)) and os.path.samefile(*names)


def keys(main):
    copy = SqliteCopy(main, _CLOCK_PAGE, is_local=True)
    try:
        return {key for (key,) in copy.current().execute("SELECT key FROM refs")}
    finally:
        copy.close()


@pytest.fixture
def main(tmp_path, monkeypatch):
    (tmp_path / "store/writer").mkdir(parents=True)
    put(main := tmp_path / "store/refs.sqlite", "first")
    sqlite_room.hold(main, 64 << 10)
    monkeypatch.setattr(sqlite_room, "_FULL_BYTES", math.inf)
    return main


def test_writers_may_be_killed_at_any_step_while_the_disk_fills_and_empties(main):
    chance, confirmed, loans = random.Random(0), {"first"}, 0
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen([sys.executable, "-Wignore", "-c", WRITERS, main], text=True, **pipes) as writers:
        for key in map(str, range(120)):
            order = key, chance.random() < 0.8, chance.randrange(30), chance.random() < 0.3
            print(order, file=writers.stdin, flush=True)
            confirmed |= set() if int(writers.stdout.readline()) else {key}
            assert keys(main) == confirmed
            loans += is_lent(main)
            if chance.random() < 0.2:
                sqlite_room.hold(main, (64 + int(key)) << 10)
    assert loans > 40 and 40 < len(confirmed) < 100


@pytest.mark.parametrize("seed", range(3))
def test_a_reader_that_keeps_its_copy_misses_no_commit(main, monkeypatch, seed):
    chance, refs, confirmed = random.Random(seed), SqliteRefs(main), {"first"}
    with closing(SqliteCopy(main, _CLOCK_PAGE, is_local=True)) as copy:
        for key in map(str, range(150)):
            monkeypatch.setattr(sqlite_room, "_FULL_BYTES", math.inf if chance.random() < 0.9 else 0)
            for step in chance.choices(["commit", "reopen", "reopen", "close"], k=3):
                if step == "commit":
                    asyncio.run(refs.commit({}, {key: b""}))
                    confirmed.add(key)
                    continue
                refs.disconnect()
                if step == "reopen":
                    asyncio.run(refs.get(key))
            assert {key for (key,) in copy.current().execute("SELECT key FROM refs")} == confirmed
    refs.disconnect()


def test_a_wal_that_is_put_back_gains_no_commit_from_an_earlier_loan(main, tmp_path):
    with opened(main) as commit:
        commit("saved")
        shutil.copytree(main.parent, tmp_path / "saved")
        commit("later")
    for name in "refs.sqlite", "refs.sqlite-wal":
        shutil.copy(tmp_path / "saved" / name, main.parent)
    asyncio.run((refs := SqliteRefs(main)).get("saved"))
    assert is_lent(main)
    refs.disconnect()
    assert keys(main) == {"first", "saved"}


def test_the_end_of_a_loan_is_durable_before_its_wal_is_overwritten(main, monkeypatch):
    assert put(main, "lent")
    old, synced_beside = (spare := main.parent / "writer/room-for-log").read_bytes(), []
    monkeypatch.setattr(sqlite_room, "sync_folder", lambda it: synced_beside.append((it, spare.read_bytes())))
    assert put(main, "lent again") and (main.parent, old) in synced_beside


def test_nothing_is_lent_that_the_user_of_replaced_refs_still_has(main, tmp_path):
    shutil.copy(main, tmp_path / "saved")
    with opened(main) as commit:
        assert commit("old") and is_lent(main)
        for file in main.parent.glob("refs.sqlite*"):
            file.unlink()
        shutil.copy(tmp_path / "saved", main)
        assert not put(main, "new")
    assert put(main, "newer") and keys(main) == {"first", "new", "newer"}


def test_nor_what_another_folder_has_too(main, tmp_path):
    shutil.copytree(main.parent / "writer", tmp_path / "other", copy_function=os.link)
    assert not put(main, "new")


HINDRANCES = {
    "none": lambda spare: None,
    "absent": os.unlink,
    "smaller than the WAL": lambda spare: os.truncate(spare, 100),
    "other rights": lambda spare: spare.chmod(0o606),
    "another folder's too": lambda spare: os.link(spare, f"{spare}-elsewhere"),
}


@pytest.mark.parametrize("hindrance", HINDRANCES)
def test_a_refused_write_closes_the_refs_only_if_a_loan_can_open_them_again(main, monkeypatch, hindrance):
    monkeypatch.setattr(sqlite_room, "_FULL_BYTES", 0)
    monkeypatch.setattr(sqlite_room, "file_system", lambda _: "ext4")
    asyncio.run((refs := SqliteRefs(main)).commit({}, {"second": b""}))
    HINDRANCES[hindrance](main.parent / "writer/room-for-log")
    refs._database._connection.execute("PRAGMA max_page_count = 1").fetchall()
    with pytest.raises(Unavailable, match="full"):
        asyncio.run(refs.commit({}, {"large": bytes(100_000)}))
    assert (refs._database is None) == (hindrance == "none")
    refs.disconnect()
