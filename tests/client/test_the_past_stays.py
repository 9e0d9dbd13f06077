"""Once a call has answered about a time, a commit that was held up does not land before that time."""

import asyncio
from datetime import UTC, datetime

import pytest

import hedgerow
from hedgerow.engine.landing import swaps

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
