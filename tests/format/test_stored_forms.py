"""The forms that format 6 added are in a stored folder, and every release reads them as their writer did."""

import json
import shutil
import struct

import pytest
from make_forms_fixture import FOLDER, IDS, answers, lasting
from msgspec.msgpack import decode
from spec_reader import Folder

import hedgerow


@pytest.fixture
def folder(tmp_path):
    shutil.unpack_archive(FOLDER, tmp_path / "store", filter="data")
    (tmp_path / "store/then.json").rename(tmp_path / "then.json")
    return tmp_path / "store"


def test_the_fixture_has_each_form(folder):
    stored = Folder(folder)
    heads = {name: stored.follow(ref[1], None, 1)[0] for name, ref in stored.under("ref/").items()}
    entries = [entry for entry in stored.log.values() if entry]
    page_forms, columns_of_revisions = set(), set()
    for name, _, producer, _, _, _, header_at, *_ in entries:
        data = stored.object(name)
        columns = decode(data[header_at:])["columns"]
        page_forms |= {struct.unpack_from("<I", data, column[2][0])[0] for column in columns.values()}
        columns_of_revisions |= columns.keys() if producer == "/rows" else set()
    own_time, set_back = heads["clocks"][25:27]
    (facts_in_tail, root_of_facts, _), notes = heads["main"][27], heads["main"][11][11]

    assert stored.version == 6 and stored.under("root/log/") and stored.under("root/rows/")
    assert decode(stored.refs["restricted"])[0] == ["ldc/"] and heads["ldc/main"][7].endswith("/4")
    assert decode((stored.archived() | stored.refs)["op/licensed"])[0][17:] == b"ldc/"
    assert decode(stored.refs["usage"])[2].keys() >= {"math", "vad"}
    assert facts_in_tail and root_of_facts and own_time and set_back
    assert notes[7] and notes[8]  # `reach` and `witnesses`
    assert 6 in page_forms and "\tlink" in columns_of_revisions
    assert stored.log[1][21]  # `recordings`


def test_it_answers_as_it_did_and_takes_new_work(folder):
    old, then = hedgerow.connect(folder), json.loads(folder.with_name("then.json").read_text())

    assert lasting(answers(old)) == lasting(then)
    assert old.snapshot("all").scan(["id"]).read_all()["id"].to_pylist() == IDS[:-1]
    assert old.snapshot("few").lineage()["filters"] == ["n < 10"]
    assert old.branch("main").import_rows({"id": IDS[:2], "n": [0, 1]}, op_id="rows/0").added == 2

    with pytest.raises(hedgerow.HedgerowError, match="restricted"):
        old.merge("ldc/main", "main")
    with pytest.raises(hedgerow.Conflict, match="withdrawn"):
        old.branch("main").import_rows({"id": IDS[-1:], "n": [len(IDS) - 1]})
    with pytest.raises(hedgerow.Conflict, match="undone before"):
        old.merge("job", "main")
    assert old.merge("early", "main").added == 1
    old.revert(old.result("detach").id, "main")
    assert old.snapshot("main").count("vad/speech") == len(IDS) - 1
    old.gc()
    assert old.snapshot("all").digest() == then["digests"]["all"]
    assert old.check().findings == []
