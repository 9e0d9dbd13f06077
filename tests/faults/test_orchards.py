"""The check of derived keys passes an honest store, and catches each kind of fault."""

import numpy as np
import pytest
from msgspec.structs import replace
from test_planted_faults import broken, play

from faults import record
from faults.checks import check
from faults.record import Block, Request
from hedgerow.engine.cells import staleness

TRUNK = "run/orchard/main"
KEY = {"producer": "p", "keys": ("a",), "force": True}
SCRIPT = {
    "trunk": Request("create", TRUNK),
    "rows": Request("import", TRUNK, blocks=((Block(0, 300), 1),)),
    "inputs": Request("attach", TRUNK, blocks=((Block(0, 200), 1),), **KEY),
    "run": Request("enrich", TRUNK),
    "correction": Request("attach", TRUNK, blocks=((Block(0, 50), 2),), **KEY),
    "stale": Request("read", TRUNK),
    "rerun": Request("enrich", TRUNK),
    "fresh": Request("read", TRUNK),
    "idle run": Request("enrich", TRUNK),
    "the same": Request("read", TRUNK),
}


def recorded(folder):
    play(folder, SCRIPT)
    return record.load(folder / "record")


def test_an_honest_store_passes(tmp_path):
    calls = recorded(tmp_path)
    assert [call.reply.columns[0][1] for call in calls if call.request.kind == "read"] == [50, 0, 0]
    assert check(calls) == []


@pytest.mark.parametrize("lie", [("0", 1, 0), ("0", 0, 7)], ids=["left stale", "computed twice"])
def test_a_wrong_harvest_is_caught(tmp_path, lie):
    calls = recorded(tmp_path)
    calls[-1].reply = replace(calls[-1].reply, columns=(lie,))
    assert broken(check(calls)) == {3}


def test_a_store_that_sees_nothing_stale_is_caught(tmp_path, monkeypatch):
    async def none(engine, version, rows, *_):
        return np.zeros(len(rows), bool)

    monkeypatch.setattr(staleness, "_have_changed", none)
    found = [violation.what for violation in check(recorded(tmp_path))]
    assert any("whose input differs" in each for each in found)
    assert any("stale or missing after a run" in each for each in found)
