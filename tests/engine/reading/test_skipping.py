"""What a filter is spared: the rows that statistics rule out, and those that another commit has answered for."""

import asyncio
import json

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

import hedgerow
from hedgerow import cli
from hedgerow.client.reading.dataset import PLACEHOLDER, Countable
from hedgerow.engine.reading import scan_order
from hedgerow.engine.reading.passing import Passing
from hedgerow.filters import filter
from hedgerow.folder.opening import open_folder
from hedgerow.format import tree
from hedgerow.format.states import LIVE

SEGMENT, SEGMENTS, SPAN = 1000, 40, 2500
ROWS = SEGMENT * SEGMENTS


def rows(start, count):
    numbers = np.arange(start, start + count)
    speakers = (numbers // 100 * 7919 % 1009).astype(str)
    return {"id": numbers.astype(str), "n": numbers, "speaker": speakers, "x": numbers % 7}


@pytest.fixture
def tested(tmp_path, monkeypatch):
    """Gives how many rows of main pass a filter, and how many were tested. Each time it opens the folder anew."""
    monkeypatch.setattr(filter, "SPAN_ROWS", SPAN)
    monkeypatch.setattr("hedgerow.engine.reading.skipping.SPAN_ROWS", SPAN)
    monkeypatch.setattr("hedgerow.engine.reading.passing._LEAST_GAP", 100)
    counts, masks, links = [], Passing._masks, []
    monkeypatch.setattr(
        Passing, "_masks", lambda it, rows, turn: counts.append(len(rows)) or masks(it, rows, turn)
    )

    def count(where):
        counts.clear()
        links.append(tmp_path / str(len(links)))
        links[-1].symlink_to(tmp_path / "store")
        return hedgerow.connect(links[-1]).snapshot("main").count(where=where), sum(counts)

    return count


@pytest.fixture
def main(tmp_path):
    main = hedgerow.connect(tmp_path / "store").create_branch("main")
    for start in range(0, ROWS, SEGMENT):
        main.import_rows(rows(start, SEGMENT))
    return main


def test_only_segments_that_may_pass_are_tested(main, tested):
    assert tested("n >= 39500") == (500, SEGMENT)
    assert tested(f"speaker == '{123 * 7919 % 1009}'") == (100, SEGMENT)
    assert tested("speaker in ['nobody', '0'] and x < 7") == (100, SEGMENT)
    main.remove(["5", "20001"])
    assert tested("n < 10 or n == 20001") == (9, 2 * SEGMENT - 2)


def test_statistics_are_computed_once_and_only_for_a_filter(main, tested, tmp_path, monkeypatch):
    assert not (tmp_path / "store/answers").exists()
    tested("n == 5")
    monkeypatch.setattr("hedgerow.engine.data.segments.Segments.read", None)
    assert tested("n == 12345") == (1, SEGMENT)


def test_a_later_commit_tests_only_the_segments_that_changed(main, tested):
    for start in range(0, ROWS, 10 * SEGMENT):
        main.attach("p", {key: rows(start, 10 * SEGMENT)[key] for key in ("id", "x")})
    where, count = "field('p/x') == 3", len(range(3, ROWS, 7))
    assert tested(where) == (count, ROWS)
    main.attach("other", {"id": ["3"], "x": [1]})
    assert tested(where) == (count, 0)
    main.import_rows(rows(ROWS, 10))
    assert tested(where) == (count, 10)
    main.attach("p", {"id": ["7000"], "x": [3]}, replace=True)
    assert tested(where) == (count + 1, SEGMENT + 10)
    main.remove(["3"])  # Every span now starts a row later.
    assert tested(where) == (count, SEGMENT - 1)
    main.import_rows(rows(ROWS + 10, 10))
    assert tested(where) == (count, 10)


def test_rows_added_to_the_last_span_are_counted_without_its_bits(main, tested, tmp_path, monkeypatch):
    main.import_rows(rows(ROWS, 5))
    assert tested("x == 3")[0] == len(range(3, ROWS + 5, 7))
    main.import_rows(rows(ROWS + 5, 20))
    with monkeypatch.context() as patch:
        patch.setattr(Passing, "work", None)
        assert tested("x == 3") == (len(range(3, ROWS + 25, 7)), 20)
    main.import_rows(rows(ROWS + 25, SPAN))
    wanted = list(range(3, ROWS + 25 + SPAN, 7))
    snapshot = hedgerow.connect(tmp_path / "store").snapshot("main")
    assert (
        snapshot.take(range(snapshot.count(where="x == 3")), ["n"], where="x == 3")["n"].to_pylist() == wanted
    )


def test_the_commit_that_answered_first_may_have_been_collected(main, tested, tmp_path):
    store, where = hedgerow.connect(tmp_path / "store"), "field('p/x') == 1"
    main.attach("p", {"id": ["1"], "x": [1]})
    store.create_branch("gone", "main").attach("p", {"id": ["2"], "x": [1]})
    gone = store.snapshot("gone")
    assert gone.count(where=where) == 2
    store.delete_branch("gone", force=True)
    for _ in range(3):
        store.gc()
    with pytest.raises(hedgerow.NotFound):
        store.snapshot(gone.id).scan().read_all()
    assert tested(where)[0] == 1


def test_positions_are_found_across_leaves_with_and_without_rows(main, tmp_path):
    async def check():
        engine = await open_folder(tmp_path / "store")
        version = await engine.commits.version(hedgerow.connect(tmp_path / "store").snapshot("main").id)
        added = {leaf << tree.LEAF_BITS | 9: leaf % 97 + 1 for leaf in (2, 63, 64, 700, 5000)}
        version.manifest.states.update({number: LIVE | count for number, count in added.items()})
        version.manifest = replace(version.manifest, rows=ROWS + sum(added.values()))
        numbers = np.sort(
            [leaf << tree.LEAF_BITS | at for leaf in (1, 2, 3, 63, 64, 65, 999, 9000) for at in (9, 10)]
        )
        wanted = [ROWS + sum(count for held, count in added.items() if held < number) for number in numbers]
        assert (await scan_order.first_positions(version, numbers)).tolist() == wanted
        held = await scan_order.held_between(version, range(ROWS - 1, ROWS + 4))
        assert held.firsts.tolist() == [ROWS - SEGMENT, ROWS, ROWS + 3]

    asyncio.run(check())


def test_the_sql_command_counts_without_reading_rows(main, tmp_path, monkeypatch):
    def count(where):
        query = f"select count(*) n from samples {where}"
        result = CliRunner().invoke(cli.main, ["sql", "main", query, "--json", "--store", tmp_path / "store"])
        return json.loads(result.output)["n"]

    both = Countable(hedgerow.connect(tmp_path / "store").snapshot("main")).scanner([PLACEHOLDER, "n"])
    assert both.head(1).to_pylist() == [{PLACEHOLDER: None, "n": 0}]
    monkeypatch.setattr("hedgerow.client.snapshot.Snapshot.scan", None)
    assert (count(""), count("where n >= 39000"), count("where n < 0")) == (ROWS, 1000, 0)
