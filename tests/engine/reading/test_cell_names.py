"""The names of rows and values, by which one store asks another what it keeps out."""

import pyarrow as pa
import pytest

import hedgerow
from hedgerow.service.questions import FindKeptOut, FindRevised, NameShown

IDS = [f"{number:02}" for number in range(40)]


def named(branch, *key):
    at = branch.store.snapshot(branch.name)
    return at.session.fetch(NameShown(at.id, *key, with_payloads=True), pa.table({"id": [*IDS, "unknown"]}))


def kept_out(branch, names, *key):
    at = branch.store.snapshot(branch.name)
    found = at.session.fetch(FindKeptOut(at.id, *key), names)["id"].to_pylist()
    doubtful = at.session.fetch(FindRevised(at.id, *key), names.select([0]))["id"].to_pylist()
    assert set(found) <= set(doubtful) <= set(IDS[:30])
    return found


@pytest.fixture
def pair(store, n, tmp_path):
    branches = store.create_branch(n.main), hedgerow.connect(tmp_path / "other").create_branch("main")
    for branch in branches:
        branch.import_rows({"id": IDS, "payload": [b"x" * 9000] * 40, "lang": ["en"] * 40})
        branch.attach("p", {"id": IDS[:-1], "k": range(39)})
    return branches


def test_equal_cells_have_one_name_in_every_store(pair):
    here, there = pair
    assert named(here) == named(there) and named(here)["id"].to_pylist() == IDS
    assert named(here, "p", "k") == named(there, "p", "k") and len(named(here, "p", "k")) == 39
    assert not len(named(here, "p", "other"))
    there.import_rows({"id": ["03"], "lang": ["de"]}, replace=True)
    differing = [
        a["id"] for a, b in zip(named(here).to_pylist(), named(there).to_pylist(), strict=True) if a != b
    ]
    assert differing == ["03"]


def test_only_the_very_row_is_kept_out(pair):
    here, there = pair
    here.import_rows({"id": ["00"], "lang": ["de"]}, replace=True)
    here.remove(IDS[:30])
    assert kept_out(here, named(there)) == IDS[1:30]


def test_only_the_very_value_of_the_very_payload_is_kept_out_even_if_it_is_hidden(pair):
    here, there = pair
    here.detach("p", ["k"], IDS[:30])
    here.remove(["05"])
    there.attach("p", {"id": ["00"], "k": [7]}, replace=True)
    there.import_rows({"id": ["01"], "payload": [b"other"]}, replace=True)
    there.attach("p", {"id": ["01"], "k": [1]})
    assert kept_out(here, named(there, "p", "k"), "p", "k") == IDS[2:30]


def test_other_data_is_refused(pair):
    with pytest.raises(hedgerow.InvalidInput, match="names"):
        kept_out(pair[0], pa.table({"id": ["00"], "content": [b"short"], "payload": [b""]}))
