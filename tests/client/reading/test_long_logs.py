"""A log that is read in stretches is the same as one read a commit at a time."""

import pyarrow as pa
import pytest

import hedgerow
from hedgerow.client.reading import history as logs
from hedgerow.engine.landing import batch
from hedgerow.engine.reading import ancestry
from hedgerow.format import tree
from hedgerow.service import messages


@pytest.fixture
def history(tmp_path, monkeypatch):
    """A store with leaves of 8 segments and pages of 3 commits, and the commits of `main`, newest first."""
    for module, name, value in [
        (tree, "LEAF_BITS", 3),
        (tree, "LEAF_MASK", 7),
        (batch, "SHARED_TAIL", 2),
        (batch, "PRIVATE_TAIL", 2),
        (ancestry, "_WAYPOINTS", 4),
        (ancestry, "_SHORT_PAGE", 1),
        (logs, "_FIRST_PAGES", (1, 2)),
        (logs, "_PAGE", 3),
        (logs, "_MOST_AHEAD", 7),
    ]:
        monkeypatch.setattr(module, name, value)
    store = hedgerow.connect(tmp_path)
    trunk = store.create_branch("first")
    line, sources = list(store.log("first")), []
    for number in range(90):
        rows = pa.table({"id": [f"s{number}"]})
        if number == 40:
            trunk = store.create_branch("main", "first")
        if number % 7:
            sources.append(store.create_branch(f"b{number}", trunk.name).import_rows(rows))
        line.append(store.merge(f"b{number}", trunk.name) if number % 7 else trunk.import_rows(rows))
    return store, line[::-1], sources


def test_stretches_join_up(history):
    store, line, sources = history
    waypoints = store.session.call(messages.ListWaypoints(line[0].id))
    assert len(waypoints) >= 4
    assert all(line[-1 - depth].id == commit for commit, depth in waypoints)
    for limit in None, 0, 4, 7, 30, 89, 1000:
        assert list(store.log("main", limit)) == line[:limit]
    assert list(store.log("main", merged=True)) == sorted(line + sources, key=lambda c: c.time, reverse=True)


def test_a_waypoint_off_the_line_is_passed_over(history, monkeypatch):
    store, line, sources = history

    async def astray(commits, commit_id):
        return (
            [(commit_id, 80), (sources[50].id, 60), (sources[9].id, 10)] if commit_id != sources[9].id else []
        )

    monkeypatch.setattr(ancestry, "waypoints", astray)
    assert list(store.log("main")) == line
