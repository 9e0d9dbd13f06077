"""Every release opens the stores that earlier ones wrote, and gives the answers that they gave."""

import pytest
from fixture_sequel import SEQUEL_PINS
from fixture_story import KINDS, PINS, Story, digests, log, plain
from spec_reader import Folder

import hedgerow


@pytest.fixture
def old(stored):
    return hedgerow.connect(stored[0])


@pytest.fixture
def then(stored):
    return stored[1]


@pytest.mark.parametrize("name", PINS)
def test_a_pin_has_its_digest_and_contents(old, then, name):
    pin, rows = old.snapshot(name), PINS[name]
    keys = sorted({column for row in rows for column in row if "/" in column})
    expected = [{column: row.get(column) for column in ["id", "payload", "lang", *keys]} for row in rows]

    assert pin.digest() == then["digests"][name]
    assert repr(pin.scan().read_all().to_pylist()) == repr(
        expected
    )  # Text tells -0.0 from 0.0, and equates NaNs.
    assert repr(pin.get([row["id"] for row in rows[::-1]]).to_pylist()) == repr(expected[::-1])
    assert [pin.schema.field(f"kinds@1/{key}").type for key in KINDS] == [
        each.type for each in KINDS.values()
    ]
    for key in keys:
        lacking = [row["id"] for row in rows if key not in row]
        assert sorted(pin.missing(*key.split("/")).read_all()["id"].to_pylist()) == lacking
        assert pin.count(key) == len(rows) - len(lacking)


def test_a_lineage_is_complete_only_if_its_writer_recorded_it(stored):
    is_recorded, old = Folder(stored[0]).version >= 6, hedgerow.connect(stored[0])
    earlier = {"kinds@1", "pitch", "review", "vad"} if is_recorded else set()
    old.create_branch("job", source="main").attach("later", {"id": ["a"], "k": [1]})
    old.merge("job", into="main")
    made = old.snapshot("main").lineage()
    assert (made["is_complete"], set(made["producers"])) == (is_recorded, {"later", *earlier})


def test_the_refs_and_the_log_are_as_they_were(old, then):
    branches, pins = (["edit"], SEQUEL_PINS) if "sequel" in then else ([], {})
    assert (old.branches(), old.pins()) == ([*branches, "main", "right"], sorted(PINS | pins))
    assert log(old) == then["log"]
    first_parents = ["late", "settled", "main/review", "and-back", "there", "pitch", "kinds", "rows", "main"]
    assert [commit.op_id for commit in old.log("main")] == first_parents
    with pytest.raises(hedgerow.NotFound, match="collected"):
        old.snapshot(then["answers"]["scrap/rows"]["id"])


def test_every_op_id_replays_and_changes_nothing(old, then):
    before = old.refs()

    assert Story(old).tell() == then["answers"]

    assert {op_id: plain(old.result(op_id)) for op_id in then["answers"]} == then["answers"]
    [cell] = old.result("refused").cells.to_pylist()
    assert list(cell.values())[:5] == ["c", "review", "verdict", "clean", "noisy"]
    for op_id in "rows", "late":
        with pytest.raises(hedgerow.OpIdReused):
            old.branch("main").import_rows({"id": ["other"]}, op_id=op_id)
    assert old.refs() == before


def test_new_work_builds_on_the_stored_history(old, then):
    # The value that "there" gave was superseded, and that is remembered.
    old.create_branch("stale", then["answers"]["there"]["id"]).import_rows({"id": ["h"]})
    old.create_branch("rival", "first").attach("review", {"id": ["c"], "verdict": ["clean"]})
    old.create_branch("third-view", "first").attach("review", {"id": ["c"], "verdict": ["silent"]})

    assert [old.merge(source, "main").added for source in ("stale", "rival", "right")] == [1, 0, 0]
    with pytest.raises(hedgerow.Conflict):
        old.merge("third-view", "main")
    old.delete_branch("right")
    old.gc()

    assert old.snapshot("main").get(["a", "c"], ["pitch/f0", "review/verdict"]).to_pydict() == {
        "pitch/f0": [100.0, None],
        "review/verdict": [None, "noisy"],
    }
    assert digests(old) == then["digests"]
    assert old.check().findings == []


def test_each_stored_commit_can_be_reverted_and_brought_back(old, then):
    for commit in list(old.log("main"))[:-1]:
        name = old.create_branch(f"undo/{commit.op_id}", commit.id).name
        revert = old.revert(commit.id, name)
        assert old.diff(commit.parents[0], name).read_all().num_rows == 0
        assert old.snapshot(name).keys() == old.snapshot(commit.parents[0]).keys()
        old.revert(revert.id, name)
        assert old.snapshot(name).digest() == old.snapshot(commit.id).digest()
    assert digests(old) == then["digests"]


def test_a_stored_column_is_freed_with_its_last_row(old):
    main, rows = old.branch("main"), old.snapshot("main").scan(["id", "lang"]).read_all()
    main.import_rows({"id": ["plain"]})
    first, *others = rows.drop_null()["id"].to_pylist()
    main.remove(others)
    assert "lang" in old.snapshot("main").schema.names
    removal = main.remove(rows["id"])
    assert old.snapshot("main").schema.names == ["id"]
    assert old.merge("right", "main").added == 0
    old.revert(removal.id, "main")
    assert {o.state for o in old.history("main", first) if not o.producer} >= {"current", "superseded"}
    assert old.snapshot("main").get([first], ["lang"])[0].null_count == 0
    old.gc()
    assert old.check().findings == []
