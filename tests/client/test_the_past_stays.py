"""Once a call has answered about a time, a commit that was held up does not land before that time."""

import asyncio
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest

import hedgerow
from hedgerow.engine import core
from hedgerow.engine.landing import swaps
from hedgerow.storage import sqlite_files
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
