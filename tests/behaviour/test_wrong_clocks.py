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


def test_the_times_that_a_fast_clock_skipped_are_refused(store, clock):
    before = write(store, clock, START + MINUTE, "before")
    made = [write(store, clock, START + YEAR, "fast")]
    for at in range(3, 150):
        made.append(write(store, clock, START + at * MINUTE + YEAR * (at == 70), str(at)))
    assert store.snapshot("main", at=before.time).id == before.id
    for at, commit in enumerate(made, 2):
        assert store.snapshot("main", at=commit.time).id == commit.id
        with pytest.raises(InvalidInput, match=f"clocks disagreed.*{made[0].id}.*{before.id}"):
            store.snapshot("main", at=START + (at + 0.5) * MINUTE)
    clock.time = START + 2 * YEAR
    with pytest.raises(InvalidInput, match="clocks disagreed"):
        store.snapshot("main", at=START + 4.5 * MINUTE)


@pytest.mark.parametrize("later", [4 * MINUTE, 2 * YEAR])
def test_so_they_are_after_a_merge_of_its_work_and_in_a_subset(store, clock, later):
    store.create_branch("job", "main")
    write(store, clock, START + YEAR, "fast", "job")
    clock.time = START + MINUTE
    store.merge("job", "main")
    clock.time = START + 3 * MINUTE
    store.pin("main", "subset", where="id == 'fast'")
    clock.time = START + later
    for name in "main", "subset":
        with pytest.raises(InvalidInput, match="clocks disagreed"):
            store.snapshot(name, at=START + 2 * MINUTE)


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
def test_a_reader_with_a_fast_clock_gets_an_answer_that_stays(store, clock, ahead):
    clock.time = asked = START + MINUTE + ahead
    answer = store.snapshot("main", at=asked).id
    commit = write(store, clock, START + MINUTE, "after")
    with pytest.raises(InvalidInput, match=f"clocks disagreed.*{commit.id}"):
        store.snapshot("main", at=clock.time)
    clock.time = START + 2 * YEAR
    assert [store.snapshot("main", at=at).id for at in (asked, clock.time)] == [answer, commit.id]


def test_a_time_that_has_yet_to_come_is_refused(store, clock):
    commit = write(store, clock, START + MINUTE, "first")
    with pytest.raises(InvalidInput, match="has yet to come"):
        store.snapshot("main", at=START + 2 * MINUTE)
    assert write(store, clock, START + 1.5 * MINUTE, "second").time < START + 2 * MINUTE
    assert list(store.log("main", 1, until=commit.time)) == [commit]
    assert len(list(store.log("main", until=datetime(9000, 1, 1, tzinfo=UTC)))) == 3


def test_a_writer_with_a_slow_clock_changes_no_answer(store, clock):
    clock.time = asked = START + 2 * MINUTE
    answer = store.snapshot("main", at=asked).id
    earlier = store.snapshot("main", at=START + 1.5 * MINUTE).id
    for name in "late", "later":
        write(store, clock, START + MINUTE, name)
    clock.time = asked + MINUTE
    assert [store.snapshot("main", at=at).id for at in (asked, START + 1.5 * MINUTE)] == [answer, earlier]
