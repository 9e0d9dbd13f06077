"""Stored removals, replacements, reverts, overlapping merges and subsets keep their meaning."""

import json

import pytest
from fixture_sequel import SEQUEL_PINS, check_contents, sequel
from fixture_story import PINS
from make_fixture import FIXTURES
from spec_reader import Folder

import hedgerow
from hedgerow.format import VERSION

pytestmark = pytest.mark.parametrize(
    "stored",
    sorted(path.stem for path in FIXTURES.glob("*.json") if "sequel" in json.loads(path.read_text())),
    indirect=True,
)


def test_the_pins_have_their_contents(stored):
    check_contents(hedgerow.connect(stored[0]), SEQUEL_PINS)


def test_every_op_id_replays_and_the_digests_and_log_are_as_they_were(stored):
    old = hedgerow.connect(stored[0])
    before = old.refs()

    assert sequel(old) == stored[1]["sequel"]
    assert old.refs() == before


def test_older_work_brings_nothing_back_but_a_revert_does(stored):
    old, then = hedgerow.connect(stored[0]), stored[1]["sequel"]
    old.create_branch("stale", "third").attach("vad", {"id": ["d"], "speech": [False]}, replace=True)

    old.merge("stale", "edit", prefer="into")
    assert old.snapshot("edit").digest() == then["digests"]["overlapped"]

    old.create_branch("undo", "overlapped")
    old.revert(then["answers"]["edit/remove"]["id"], "undo")
    old.gc()
    assert old.snapshot("undo").get(["d"], ["payload", "vad/speech"]).to_pylist() == [
        {"payload": b"d", "vad/speech": True}
    ]
    check_contents(old, SEQUEL_PINS)
    assert old.check().findings == []


def test_what_was_removed_stays_out_until_it_is_restored(stored):
    old, third = hedgerow.connect(stored[0]), {row["id"]: row for row in PINS["third"]}
    row = {column: [third["d"][column]] for column in ("id", "payload", "lang")}
    value = {"id": ["b"], "f0": [third["b"]["pitch/f0"]]}
    edit, twin = old.branch("edit"), old.create_branch("twin-of-removed")
    assert Folder(stored[0]).version == VERSION
    twin.import_rows(row)
    old.create_branch("rerun", "first").attach("pitch", value, replace=True)

    for refused in (
        lambda: edit.import_rows(row),
        lambda: edit.attach("pitch", value),
        lambda: old.merge(twin.name, "edit"),
    ):
        with pytest.raises(hedgerow.Conflict, match=r"removed|withdrawn"):
            refused()
    for source in twin.name, "rerun":
        assert old.merge(source, "edit", prefer="into").added == 0
    assert old.snapshot("edit").digest() == stored[1]["sequel"]["digests"]["overlapped"]
    assert edit.attach("pitch", value, replace=True).added == 1
    assert edit.import_rows(row, restore=True).added == len(third["d"].keys() - row.keys()) + 1
