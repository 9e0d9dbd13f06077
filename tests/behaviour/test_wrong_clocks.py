"""A branch as it was, after a writer's clock was wrong."""

from datetime import UTC, datetime, timedelta

import pytest
from lab import table

import hedgerow
from hedgerow import InvalidInput
from hedgerow.engine import core

START, YEAR, MINUTE = datetime(2030, 1, 1, tzinfo=UTC), timedelta(days=365), timedelta(minutes=1)


class Clock:
    """It stands still until it is set."""

    time = START

    def fromtimestamp(self, seconds, zone):
        return self.time


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(core, "datetime", clock := Clock())
    return clock


@pytest.fixture
def store(tmp_path, clock):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main")
    return store


def write(store, clock, time, name, branch="main"):
    clock.time = time
    return store.branch(branch).import_rows(table([name]))


def test_a_fast_clock_hides_no_later_commit(store, clock):
    before = write(store, clock, START + MINUTE, "before")
    made = [write(store, clock, START + YEAR, "fast")]
    for at in range(3, 150):
        made.append(write(store, clock, START + at * MINUTE + YEAR * (at == 70), str(at)))
    assert store.snapshot("main", at=START + 2 * MINUTE).id == before.id
    for at, commit in enumerate(made, 2):
        assert store.snapshot("main", at=commit.time).id == commit.id
        if at not in (2, 70):
            assert store.snapshot("main", at=START + (at + 0.5) * MINUTE).id == commit.id
    assert list(store.log("main", 3, until=START + 4.5 * MINUTE)) == made[2::-1]


def test_a_fast_clock_hides_no_merge_of_its_work_and_no_subset(store, clock):
    store.create_branch("job", "main")
    write(store, clock, START + YEAR, "fast", "job")
    clock.time = START + MINUTE
    merge = store.merge("job", "main")
    clock.time = START + 3 * MINUTE
    subset = store.pin("main", "subset", where="id == 'fast'")
    assert store.snapshot("subset", at=START + 2 * MINUTE).id == merge.id
    assert store.snapshot("subset", at=START + 4 * MINUTE).id == subset.id


def test_a_time_on_which_the_clocks_disagreed_is_refused_and_no_other(store, clock):
    first = write(store, clock, START + MINUTE, "first")
    second = write(store, clock, START + 5 * MINUTE, "second")
    slow = write(store, clock, START + 3 * MINUTE, "slow")
    clock.time = START + 9 * MINUTE
    with pytest.raises(InvalidInput, match=f"clocks disagreed.*{slow.id}.*{first.id}"):
        store.snapshot("main", at=START + 4 * MINUTE)
    found = [store.snapshot("main", at=START + at * MINUTE).id for at in (2, 5, 6)]
    assert found == [first.id, second.id, slow.id]


@pytest.mark.parametrize("ahead", [timedelta(seconds=8), YEAR])
def test_a_reader_with_a_fast_clock_dates_no_commit(store, clock, ahead):
    clock.time = START + MINUTE + ahead
    assert list(store.log("main", since=START))
    commit = write(store, clock, START + MINUTE, "after")
    assert commit.time - clock.time < timedelta(seconds=1)
    for clock.time in (START + MINUTE + timedelta(seconds=1), START + 2 * YEAR):
        assert store.snapshot("main", at=START + MINUTE + timedelta(seconds=1)).id == commit.id


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a reader's fast clock")
def test_a_writer_with_a_slow_clock_changes_no_answer(store, clock):
    clock.time = asked = START + 2 * MINUTE
    answer = store.snapshot("main", at=asked).id
    write(store, clock, START + MINUTE, "late")
    clock.time = asked + MINUTE
    assert store.snapshot("main", at=asked).id == answer
