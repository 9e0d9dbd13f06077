"""What overlapping work stores and plans follows its change. These count bytes and plans, and time nothing."""

import asyncio
import os
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import pytest
from msgspec import msgpack

import hedgerow
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.merging.merges import Merge
from hedgerow.storage.folder_refs import sqlite_commits


@pytest.fixture
def folder(tmp_path):
    return hedgerow.connect(tmp_path)


@pytest.fixture
def stored(tmp_path):
    return lambda: sum(path.stat().st_size for path in (tmp_path / "objects").rglob("*") if path.is_file())


def ids(numbers):
    return pa.array(numbers).cast(pa.string())


def merge_at_once(store, names):
    """The commits, and how many plans they took beyond those that their writes had kept."""
    with (
        patch.object(Merge, "_plan", autospec=True, side_effect=Merge._plan) as plans,
        ThreadPoolExecutor(len(names)) as pool,
    ):
        return list(pool.map(lambda name: store.merge(name, "main"), names)), plans.call_count


def test_a_merge_that_overlaps_by_one_row_stores_no_audio(folder, stored):
    main = folder.create_branch("main")
    clips = pa.table({"id": ids(range(20)), "payload": [os.urandom(128 << 10) for _ in range(20)]})
    folder.create_branch("work", source="main").import_rows(clips)
    main.import_rows(clips[7:8])
    before = stored()
    commit = folder.merge("work", "main")
    assert (commit.added, commit.unchanged) == (19, 1)
    assert stored() - before < 16 << 10
    assert folder.snapshot("main").scan().read_all() == clips.take([*range(7), *range(8, 20), 7])


def test_replaces_of_different_cells_of_one_write_need_no_plan(folder):
    main, everyone = folder.create_branch("main"), np.arange(3200)
    main.import_rows({"id": ids(everyone)})
    main.attach("p", {"id": ids(everyone), "k": everyone * 0})
    for n in range(32):
        own = everyone[n::32]
        folder.create_branch(f"w{n}", source="main").attach("p", {"id": ids(own), "k": own + 1}, replace=True)
    commits, plans = merge_at_once(folder, [f"w{n}" for n in range(32)])
    assert ({commit.added for commit in commits}, plans) == ({100}, 0)
    assert folder.snapshot("main").scan().read_all()["p/k"].to_pylist() == list(everyone + 1)


def test_a_crowd_in_which_every_two_overlap_makes_few_plans_each(folder):
    folder.create_branch("main")
    for n in range(32):
        shared = [f"{min(n, other)}+{max(n, other)}" for other in range(32)]
        folder.create_branch(f"w{n}", source="main").import_rows({"id": shared})
    commits, plans = merge_at_once(folder, [f"w{n}" for n in range(32)])
    assert sorted(commit.added for commit in commits) == list(range(1, 33))
    assert plans < 32 * 8  # A race makes about 32 * 16.


def test_a_value_that_is_replaced_again_and_again_takes_the_same_room_each_time(folder, stored):
    main, draws, sizes = folder.create_branch("main"), np.random.default_rng(0), []
    main.import_rows({"id": ids(range(2000))})
    for _ in range(60):
        sizes.append(stored())
        main.attach("p", {"id": ids(range(2000)), "k": draws.random(2000)}, replace=True)
    assert stored() - sizes[-20] < 20 * 4 * 2000 * 8


def test_entries_of_the_log_that_changed_places_are_noticed(tmp_path):
    store = hedgerow.connect(tmp_path)
    main = store.create_branch("main")
    main.import_rows({"id": ["a"], "n": [1]})
    head = main.import_rows({"id": ["b"], "n": [2]}).id
    copy = tmp_path.with_name(tmp_path.name + "-copy")
    hedgerow.connect(tmp_path).backup(copy)
    with closing(sqlite3.connect(copy / "refs.sqlite")) as database, database:
        parts = database.execute("SELECT key, value FROM refs WHERE key LIKE 'log/%' ORDER BY key").fetchall()
        entries = [entry for _, value in parts for entry in msgpack.decode(value)[1]]
        for (key, value), entry in zip(parts, entries[::-1], strict=True):
            swapped = msgpack.encode([msgpack.decode(value)[0], [entry]])
            row = swapped, sqlite_commits.digest(key.encode(), swapped), key
            database.execute("UPDATE refs SET value = ?, checksum = ? + revision WHERE key = ?", row)
    damaged = hedgerow.connect(copy)
    for read in (lambda pin: pin.scan().read_all()), (lambda pin: pin.get(["a"])):
        with pytest.raises(hedgerow.HedgerowError, match="not the one that the commit holds"):
            read(damaged.snapshot(head))
    assert {finding.object for finding in damaged.check().findings} == {"segment 1", "segment 2"}


def test_a_mended_merge_follows_rows_that_another_merge_has_masked_out(folder):
    main, team = folder.create_branch("main"), folder.create_branch("team")
    folder.create_branch("abandoned").import_rows({"id": ["b"]})  # So that the team's rows have a rival.
    rows_alone = team.import_rows({"id": ["a", "b"]}).id
    team.attach("p", {"id": ["a", "b"], "k": [1, 2]})
    land, overtaking = Draft.land, [True]

    def overtake():
        main.import_rows({"id": ["a"]})
        folder.merge(rows_alone, "main")

    async def land_late(draft, *args):
        if overtaking and overtaking.pop():
            await asyncio.to_thread(overtake)
        return await land(draft, *args)

    with patch.object(Draft, "land", land_late):
        commit = folder.merge("team", "main")
    assert (commit.added, commit.unchanged) == (2, 0)
    assert folder.snapshot("main").get(["a", "b"])["p/k"].to_pylist() == [1, 2]
