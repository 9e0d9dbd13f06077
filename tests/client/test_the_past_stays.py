"""Once a call has answered about a time, a commit that was held up does not land before that time."""

import asyncio
import signal
import subprocess
import sys
from datetime import UTC, datetime, timedelta

import pytest

import hedgerow
from hedgerow.engine.landing import queue
from hedgerow.folder import embedded
from hedgerow.storage.folder_refs import sqlite, sqlite_files
from hedgerow.storage.folder_refs.sqlite import SqliteRefs

LONG_AGO = datetime(2000, 1, 1, tzinfo=UTC)
QUESTIONS = {
    "at": lambda store, now: store.snapshot("main", at=now),
    "since": lambda store, now: list(store.log("main", since=LONG_AGO)),
    "until": lambda store, now: list(store.log("main", until=now)),
    "merged": lambda store, now: list(store.log("main", merged=True, until=now)),
    "id": lambda store, now: list(store.log("main", id="a", until=now)),
}


@pytest.mark.parametrize("question", QUESTIONS)
def test_a_commit_that_was_stamped_before_a_question_lands_after_it(tmp_path, monkeypatch, question):
    store, stage, asked = hedgerow.connect(tmp_path), queue.stage, []
    (main := store.create_branch("main")).import_rows({"id": ["a"]})

    async def held_up(*arguments):
        if not asked:
            asked.append(datetime.now(UTC))
            await asyncio.to_thread(QUESTIONS[question], store, asked[0])
        return await stage(*arguments)

    monkeypatch.setattr(queue, "stage", held_up)
    commit = main.attach("p", {"id": ["a"], "k": [1]})
    assert commit.time > asked[0]
    assert store.snapshot("main", at=asked[0]).id == commit.parents[0]
    assert store.snapshot("main", at=datetime.now(UTC)).id == commit.id


@pytest.mark.parametrize("question", QUESTIONS)
def test_a_question_about_now_is_refused_when_the_refs_cannot_be_written(tmp_path, monkeypatch, question):
    store = hedgerow.connect(tmp_path, timeout=0)
    commit = store.create_branch("main").import_rows({"id": ["a"]})

    async def full(*_):
        raise hedgerow.Unavailable("the disk has no inodes left")

    monkeypatch.setattr(SqliteRefs, "commit", full)
    with pytest.raises(hedgerow.Unavailable, match=f"no inodes left.*name the commit {commit.id}"):
        QUESTIONS[question](store, datetime.now(UTC))
    assert store.snapshot("main", at=commit.time - timedelta(microseconds=1)).id == commit.parents[0]
    assert store.snapshot(commit.id, at=datetime.now(UTC)).id == commit.id
    assert next(store.log(commit.id, since=LONG_AGO)) == next(store.log("main", until=commit.time)) == commit


def test_a_backup_answers_only_what_its_next_run_cannot_change(tmp_path):
    store = hedgerow.connect(tmp_path / "store")
    commit = store.create_branch("main").import_rows({"id": ["a"]})
    store.snapshot("main", at=(sealed := datetime.now(UTC)))
    store.backup(tmp_path / "backup")
    backup = hedgerow.connect(tmp_path / "backup")
    assert backup.snapshot("main", at=sealed).id == commit.id
    with pytest.raises(hedgerow.Unauthorized, match=f"backup.*name the commit {commit.id}"):
        backup.snapshot("main", at=datetime.now(UTC))


def test_so_is_one_while_a_paused_writer_has_the_lock(tmp_path, monkeypatch):
    store = hedgerow.connect(tmp_path, timeout=0)
    store.create_branch("main").import_rows({"id": ["a"]})
    monkeypatch.setattr(sqlite_files, "_soon", lambda *_: False)
    with pytest.raises(hedgerow.Unavailable, match="is locked by"):
        store.snapshot("main", at=datetime.now(UTC))


KILLED_IN_ITS_SYNC = """
import os, sys, hedgerow
from hedgerow.storage.folder_refs import sqlite_commits
from hedgerow.format import records
main, commit_all = hedgerow.connect(sys.argv[1]).create_branch("main"), sqlite_commits.commit_all

def die(db, spelled):
    if ("change", (records.REF + "main").encode()) not in [step[:2] for steps in spelled for step in steps]:
        return commit_all(db, spelled)
    index = os.open(sys.argv[1] + "/refs.sqlite-shm", os.O_RDWR)
    header = os.pread(index, 96, 0)
    commit_all(db, spelled)
    os.pwrite(index, header, 0)
    os.kill(os.getpid(), 9)

sqlite_commits.commit_all = die
main.import_rows({"id": ["late"]})
"""


def test_a_writer_that_was_killed_in_its_sync_changes_no_answer(tmp_path, monkeypatch):
    if subprocess.run([sys.executable, "-c", KILLED_IN_ITS_SYNC, tmp_path]).returncode != -signal.SIGKILL:
        pytest.fail("the writer was not killed")
    with monkeypatch.context() as no_right:
        for module in embedded, sqlite:
            no_right.setattr(module, "may_write", lambda *_: False)
        store, asked = hedgerow.connect(tmp_path), datetime.now(UTC)
        with pytest.raises(hedgerow.Unauthorized, match="name the commit"):
            store.snapshot("main", at=asked)
    assert store.snapshot("main", at=asked).count() == 1
