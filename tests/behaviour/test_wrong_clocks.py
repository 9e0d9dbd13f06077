"""A branch as it was, after a writer's clock was wrong."""

import random
from datetime import UTC, datetime, timedelta
from itertools import chain, repeat
from unittest.mock import Mock

import msgspec
import pytest
from lab import table

import hedgerow
from hedgerow import InvalidInput
from hedgerow.client.reading import history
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
    clock.time += MINUTE
    with pytest.raises(InvalidInput, match="clocks disagreed"):  # The fast commit may have come before this.
        store.snapshot("main", at=START + 2.5 * MINUTE)
    for clock.time in START + 150 * MINUTE, START + 2 * YEAR:
        assert store.snapshot("main", at=before.time).id == before.id
        for at, commit in enumerate(made, 2):
            assert store.snapshot("main", at=commit.stamp).id == commit.id
            for disputed in (START + at * MINUTE, START + (at + 0.5) * MINUTE) if at > 2 else ():
                with pytest.raises(InvalidInput, match="clocks disagreed"):
                    store.snapshot("main", at=disputed)


def test_nor_from_a_log_until_a_time(store, clock):
    clock.time = start = START - 20 * YEAR
    store.create_branch("old")
    made = [write(store, clock, start + at * MINUTE + YEAR * (at == 1), str(at), "old") for at in range(1, 5)]
    with pytest.raises(InvalidInput, match=f"clocks disagreed.*{made[2].id}"):
        list(store.log("old", 3, until=start + 3.5 * MINUTE))
    assert list(store.log("old", 3, until=made[2].stamp)) == made[2::-1]


def test_a_backup_answers_about_a_long_quiet_spell(store, clock, tmp_path_factory):
    first = write(store, clock, START + MINUTE, "first")
    write(store, clock, START + YEAR, "second")
    store.backup(folder := tmp_path_factory.mktemp("backup"))
    for at in first.time, START + YEAR / 2, START + 0.95 * YEAR:
        assert hedgerow.connect(folder).snapshot("main", at=at).id == first.id


def test_a_slow_clock_puts_no_commit_into_a_long_quiet_spell(store, clock):
    """To that host, the commit after the spell looks like a fast writer's."""
    write(store, clock, START + MINUTE, "first")
    write(store, clock, START + YEAR, "second")
    write(store, clock, START + 2 * MINUTE, "slow")
    clock.time = START + 4 * MINUTE
    with pytest.raises(InvalidInput, match="clocks disagreed"):
        store.snapshot("main", at=START + 3 * MINUTE)


def test_a_fast_host_that_wrote_twice_hides_no_later_commit(store, clock):
    for at in 1, 3:
        write(store, clock, START + YEAR + at * MINUTE, str(at))
    right = write(store, clock, START + 4 * MINUTE, "right")
    clock.time = START + 2 * YEAR
    with pytest.raises(InvalidInput, match=f"clocks disagreed.*{right.id}"):
        store.snapshot("main", at=START + YEAR + 2 * MINUTE)


@pytest.mark.parametrize("seed", range(6))
def test_no_answer_has_a_commit_of_a_later_date_or_lacks_one_of_an_earlier(store, clock, seed):
    chance, made = random.Random(seed), list(store.log("main"))
    for at in range(1, 40):
        error = chance.choice([0, 0, 0, 0, 2, 5, -3]) * MINUTE * (1 if at < 35 else 100_000)
        made.append(write(store, clock, START + at * MINUTE + max(error, -9 * MINUTE), str(at)))
    clock.time, answered = START + 2 * YEAR, 0
    for at in (commit.time + MINUTE / 2 for commit in made):
        if is_disputed := any(commit.time <= at < commit.stamp for commit in made):
            with pytest.raises(InvalidInput, match="clocks disagreed"):
                store.snapshot("main", at=at)
        else:
            assert store.snapshot("main", at=at).id == [it for it in made if it.time <= at][-1].id
        answered += not is_disputed
    assert 0 < answered < len(made)


def test_two_fast_clocks_hide_no_later_commit(store, clock):
    for ahead in YEAR, YEAR / 2:
        write(store, clock, START + ahead, str(ahead))
    right = write(store, clock, START + MINUTE, "right")
    clock.time = START + 2 * YEAR
    with pytest.raises(InvalidInput, match=f"clocks disagreed.*{right.id}"):
        store.snapshot("main", at=START + 2 * MINUTE)


def test_a_fast_clock_hides_no_merge_of_its_work_and_no_subset(store, clock):
    store.create_branch("job", "main")
    write(store, clock, START + YEAR, "fast", "job")
    clock.time = START + MINUTE
    merge = store.merge("job", "main")
    clock.time = START + 3 * MINUTE
    subset = store.pin("main", "subset", where="id == 'fast'")
    for commit, at in (merge, 2), (next(store.log(subset.id)), 4):
        with pytest.raises(InvalidInput, match=f"clocks disagreed.*{commit.id}"):
            store.snapshot("subset", at=START + at * MINUTE)
        assert store.snapshot("subset", at=commit.stamp).id == commit.id


@pytest.mark.parametrize("ahead", [MINUTE * 5, YEAR])
def test_a_fast_writer_spoils_no_answer_that_was_sealed(store, clock, ahead):
    clock.time = asked = START + MINUTE
    answer = store.snapshot("main", at=asked).id
    write(store, clock, asked + ahead, "fast")
    write(store, clock, asked + MINUTE, "right")
    assert store.snapshot("main", at=asked).id == answer


@pytest.mark.parametrize("quiet", [YEAR / 20, YEAR])
def test_a_slow_clock_in_a_quiet_spell_gets_no_other_answer(store, clock, quiet):
    first = write(store, clock, START + MINUTE, "first")
    write(store, clock, START + quiet, "second")
    asked = START + 3 * MINUTE
    assert store.snapshot("main", at=asked).id == first.id
    write(store, clock, START + 2 * MINUTE, "slow")
    clock.time = asked + MINUTE
    with pytest.raises(InvalidInput, match="clocks disagreed"):
        store.snapshot("main", at=asked)


def snapshot_now(store, clock):
    store.snapshot("main", at=clock.time)


def log_since(store, clock):
    assert list(store.log("main", since=START))


@pytest.mark.parametrize("ask", [snapshot_now, log_since])
@pytest.mark.parametrize("ahead", [MINUTE, 20 * MINUTE, YEAR])
def test_a_question_by_a_fast_clock_dates_no_later_commit(store, clock, ask, ahead):
    clock.time = START + MINUTE + ahead
    ask(store, clock)
    store.create_branch("job", "main")
    made = [write(store, clock, START + at * MINUTE, str(at)) for at in (1, 1.2)]
    write(store, clock, clock.time, "job", "job")
    made.append(store.merge("job", "main", op_id="merge"))

    assert [commit.time for commit in made] == [START + at * MINUTE for at in (1, 1.2, 1.2)]
    assert START + MINUTE + ahead < made[0].stamp < made[1].stamp < made[2].stamp
    assert list(store.log("main", 3)) == made[::-1]
    assert store.merge("job", "main", op_id="merge") == made[-1]


@pytest.mark.parametrize("writer_ahead", [timedelta(), -30 * MINUTE, -YEAR])
@pytest.mark.parametrize("ahead", [timedelta(), 11 * MINUTE, YEAR])
def test_the_next_log_lists_what_lands_after_a_log(store, clock, ahead, writer_ahead):
    clock.time = polled = START + MINUTE + ahead
    log_since(store, clock)
    commit = write(store, clock, START + MINUTE + writer_ahead, "after")
    clock.time = polled + MINUTE
    assert list(store.log("main", since=polled)) == [commit]
    assert (
        msgspec.to_builtins(commit, builtin_types=[datetime])[6] > polled
    )  # The `time` of a client of 0.8.0.


@pytest.mark.parametrize("order", [(YEAR, MINUTE), (MINUTE, YEAR)])
def test_a_fast_poller_hides_no_slow_writer_from_a_right_one(store, clock, order):
    for ahead in order:
        clock.time = START + ahead
        log_since(store, clock)
    commit = write(store, clock, START - YEAR, "slow")
    clock.time = START + 2 * MINUTE
    assert list(store.log("main", since=START + MINUTE)) == [commit]


@pytest.mark.parametrize("has_written", [False, True])
@pytest.mark.parametrize("ahead", [20 * MINUTE, YEAR])
def test_a_time_in_the_span_that_a_fast_reader_skipped_is_refused(store, clock, ahead, has_written):
    """It may as well have been a right reader before a slow writer. Then it has had the other answer."""
    first, clock.time = store.snapshot("main").id, START + ahead
    log_since(store, clock)
    if has_written:
        write(store, clock, clock.time + MINUTE, "fast")
    commit = write(store, clock, START + 2 * MINUTE, "after")
    for clock.time in (START + 4 * MINUTE, START + 2 * YEAR):
        with pytest.raises(InvalidInput, match=f"clocks disagreed.*{commit.id}"):
            store.snapshot("main", at=START + 3 * MINUTE)
        for options in {}, {"merged": True}, {"id": "after"}:
            with pytest.raises(InvalidInput, match=f"clocks disagreed.*{commit.id}"):
                list(store.log("main", until=START + 3 * MINUTE, **options))
        assert store.snapshot("main", at=commit.stamp).id == commit.id
    assert store.snapshot("main", at=START + MINUTE).id == first


@pytest.fixture
def client_ahead(monkeypatch):
    """Sets the client's clock alone forward, as on another host than a cluster's. Returns how to read it."""

    def set_forward(ahead):
        def now(zone=UTC):
            return datetime.now(zone) + ahead

        clock = Mock(wraps=datetime, now=now, min=datetime.min)
        monkeypatch.setattr(history, "datetime", clock)
        monkeypatch.setattr(history, "instant", lambda _, given: given)
        return now

    return set_forward


def test_a_poller_whose_clock_is_a_little_ahead_of_the_stores_misses_nothing(address, n, client_ahead):
    store, now = hedgerow.connect(*address), client_ahead(timedelta(seconds=0.5))
    main, polled = store.create_branch(n.main), now()
    assert not list(store.log(n.main, since=polled))
    commit = main.import_rows(table(["after"]))
    assert list(store.log(n.main, since=polled)) == [commit]


def test_one_that_is_far_ahead_is_refused_and_seals_nothing(address, n, client_ahead):
    store, before = hedgerow.connect(*address), datetime.now(UTC)
    main, now = store.create_branch(n.main), client_ahead(YEAR)
    with pytest.raises(InvalidInput, match=r"this host's is ahead.*`until`"):
        store.log(n.main, since=before)
    commit = main.import_rows(table(["after"]))
    assert commit.stamp < now() - YEAR / 2
    assert next(store.log(n.main, since=before, until=commit.stamp)) == commit


def test_a_client_whose_clock_is_a_little_ahead_waits_for_its_time(store, clock, monkeypatch):
    times = chain([START], repeat(asked := START + MINUTE / 6))
    monkeypatch.setattr(clock, "fromtimestamp", lambda *_: next(times))
    assert store.snapshot("main", at=asked).count() == 0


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


def test_a_writer_with_a_slow_clock_turns_no_answer_into_another(store, clock):
    clock.time = asked = START + 2 * MINUTE
    answer = store.snapshot("main", at=asked).id
    assert store.snapshot("main", at=START + 1.5 * MINUTE).id == answer
    for name in "late", "later":
        write(store, clock, START + MINUTE, name)
    clock.time = asked + MINUTE
    assert [store.snapshot("main", at=at).id for at in (asked, START + 0.5 * MINUTE)] == [answer, answer]
    with pytest.raises(InvalidInput, match="clocks disagreed"):
        store.snapshot("main", at=START + 1.5 * MINUTE)
