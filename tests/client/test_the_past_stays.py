"""Once a call has answered about a time, a commit that was held up does not land before that time."""

import asyncio
import os
import signal
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest

import hedgerow
from hedgerow.client.local import embedded
from hedgerow.engine import core
from hedgerow.engine.landing import swaps
from hedgerow.storage import landings, sqlite, sqlite_files
from hedgerow.storage.sqlite import SqliteRefs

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
    store, stage, asked = hedgerow.connect(tmp_path), swaps.stage, []
    (main := store.create_branch("main")).import_rows({"id": ["a"]})

    async def held_up(*arguments):
        if not asked:
            asked.append(datetime.now(UTC))
            await asyncio.to_thread(QUESTIONS[question], store, asked[0])
        return await stage(*arguments)

    monkeypatch.setattr(swaps, "stage", held_up)
    commit = main.attach("p", {"id": ["a"], "k": [1]})
    assert commit.time > asked[0]
    assert store.snapshot("main", at=asked[0]).id == commit.parents[0]
    assert store.snapshot("main", at=datetime.now(UTC)).id == commit.id


@pytest.mark.parametrize("is_writer", [False, True])
def test_that_holds_after_a_fast_clock(tmp_path, monkeypatch, is_writer):
    store, stage, answers = hedgerow.connect(tmp_path), swaps.stage, {}
    main, tomorrow = store.create_branch("main"), datetime.now(UTC) + timedelta(days=1)
    with monkeypatch.context() as fast:
        fast.setattr(core, "datetime", SimpleNamespace(fromtimestamp=lambda *_: tomorrow))
        main.import_rows({"id": ["a"]}) if is_writer else store.log("main", since=LONG_AGO)

    async def held_up(*arguments):
        if not answers:
            now = datetime.now(UTC)
            answers[now] = (await asyncio.to_thread(store.snapshot, "main", now)).id
        return await stage(*arguments)

    monkeypatch.setattr(swaps, "stage", held_up)
    for name in "bc":
        answers.clear()
        commit = main.import_rows({"id": [name]})
        assert {then: store.snapshot("main", at=then).id for then in answers} == answers
        assert store.snapshot("main", at=datetime.now(UTC)).id == commit.id


def test_a_question_is_answered_when_the_refs_cannot_be_written(tmp_path, monkeypatch):
    store = hedgerow.connect(tmp_path, timeout=0)
    commit = store.create_branch("main").import_rows({"id": ["a"]})

    async def full(*_):
        raise hedgerow.Unavailable("the disk has no inodes left")

    monkeypatch.setattr(SqliteRefs, "commit", full)
    assert store.snapshot("main", at=datetime.now(UTC)).id == commit.id


def test_but_not_while_a_paused_writer_has_the_lock(tmp_path, monkeypatch):
    store = hedgerow.connect(tmp_path, timeout=0)
    store.create_branch("main").import_rows({"id": ["a"]})
    monkeypatch.setattr(sqlite_files, "_soon", lambda *_: False)
    with pytest.raises(hedgerow.Unavailable, match="is locked by"):
        store.snapshot("main", at=datetime.now(UTC))


PAUSES_AFTER_ITS_STAMP = """
import os, signal, sys, hedgerow
from hedgerow.storage.sqlite import SqliteRefs
from hedgerow.format import records
main, commit = hedgerow.connect(sys.argv[1]).branch("main"), SqliteRefs.commit

async def pause(self, guards, changes):
    if records.REF + "main" in changes:
        SqliteRefs.commit = commit
        os.kill(os.getpid(), signal.SIGSTOP)
    return await commit(self, guards, changes)

SqliteRefs.commit = pause
main.import_rows({"id": ["late"]})
"""


@pytest.fixture
def paused_writer(tmp_path, monkeypatch):
    """This process cannot seal. Its questions are about times after the writer's stamp."""
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a"]})
    store.create_branch("other")
    monkeypatch.setattr(embedded, "may_write", lambda *_: False)
    monkeypatch.setattr(landings, "WAIT_SECONDS", 0)
    with subprocess.Popen([sys.executable, "-c", PAUSES_AFTER_ITS_STAMP, tmp_path]) as writer:
        assert os.WIFSTOPPED(os.waitpid(writer.pid, os.WUNTRACED)[1])
        yield writer
        writer.kill()


@pytest.mark.parametrize("question", ["at", "since"])
def test_a_reader_that_cannot_seal_does_not_answer_before_a_paused_writer(tmp_path, paused_writer, question):
    store, asked = hedgerow.connect(tmp_path, timeout=0), datetime.now(UTC)
    with pytest.raises(hedgerow.Unavailable, match=f"process {paused_writer.pid}, which may be paused"):
        QUESTIONS[question](store, asked)
    paused_writer.send_signal(signal.SIGCONT)
    assert paused_writer.wait() == 0
    assert store.snapshot("main", at=asked).count() == 2


def test_it_waits_for_no_other_branch_no_earlier_time_and_no_killed_writer(tmp_path, paused_writer):
    store, asked = hedgerow.connect(tmp_path, timeout=0), datetime.now(UTC)
    head = next(store.log("main"))
    assert store.snapshot("other", at=asked).count() == 0
    assert store.snapshot("main", at=head.time + timedelta(microseconds=1)).id == head.id
    paused_writer.kill()
    paused_writer.wait()
    assert store.snapshot("main", at=asked).id == head.id


KILLED_IN_ITS_SYNC = """
import os, sys, hedgerow
from hedgerow.storage import sqlite_commits
from hedgerow.format import records
main, commit_all = hedgerow.connect(sys.argv[1]).create_branch("main"), sqlite_commits.commit_all

def die(db, spelled):
    if (records.REF + "main").encode().hex() + "' AS TEXT),x'" not in "".join(spelled):
        return commit_all(db, spelled)
    index = os.open(sys.argv[1] + "/refs.sqlite-shm", os.O_RDWR)
    header = os.pread(index, 96, 0)
    commit_all(db, spelled)
    os.pwrite(index, header, 0)
    os.kill(os.getpid(), 9)

sqlite_commits.commit_all = die
main.import_rows({"id": ["late"]})
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next writer recovers the commit")
def test_a_writer_that_was_killed_in_its_sync_changes_no_answer(tmp_path, monkeypatch):
    if subprocess.run([sys.executable, "-c", KILLED_IN_ITS_SYNC, tmp_path]).returncode != -signal.SIGKILL:
        pytest.fail("the writer was not killed")
    with monkeypatch.context() as no_right:
        for module in embedded, sqlite:
            no_right.setattr(module, "may_write", lambda *_: False)
        store, asked = hedgerow.connect(tmp_path), datetime.now(UTC)
        answer = store.snapshot("main", at=asked).id
    store.create_branch("other")
    assert store.snapshot("main", at=asked).id == answer
