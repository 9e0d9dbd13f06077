"""Stored removals, replacements, reverts, overlapping merges and subsets keep their meaning."""

import json

import pytest
from fixture_sequel import SEQUEL_PINS, check_contents, sequel
from make_fixture import FIXTURES

import hedgerow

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
