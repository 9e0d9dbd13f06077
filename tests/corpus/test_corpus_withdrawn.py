"""No import brings back a row that was removed, unless it is told to restore."""

import pytest
from corpora import wav

from hedgerow.corpus import writes

CORPUS = {"t.csv": "id,path,text\na,a.wav,helo\nb,a.wav,hi\n", "a.wav": wav()}
LATER = {
    "the same": CORPUS["t.csv"],
    "the next release": "id,path,text\na,a.wav,hello\nb,a.wav,hi\n",
    "a sheet": "id,text\na,hello\n",
}


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("later", LATER)
def test_a_withdrawn_row_is_left_out_until_it_is_restored(lab, later, replace):
    lab.load(CORPUS, "t.csv")
    lab.store.branch("main").attach("p", {"id": ["a"], "f0": [1.0]})
    lab.store.branch("main").remove(["a"])
    assert list(lab.load({"t.csv": LATER[later]}, "t.csv", replace=replace)) == ["b"]
    assert lab.left_out() == [("t.csv", 2)] and "--restore" in lab.complaints()
    row = lab.load({}, "t.csv", restore=True)["a"]
    assert (row["payload"], row["p/f0"], lab.report.left_out) == (wav(), 1, 0)


def test_so_is_one_that_is_withdrawn_during_the_import(lab, monkeypatch):
    lab.load(CORPUS, "t.csv")
    send = writes._write_rows
    monkeypatch.setattr(writes, "_write_rows", lambda to, *more: to.remove(["a"]) and send(to, *more))
    assert list(lab.load({"t.csv": LATER["the next release"]}, "t.csv", replace=True)) == ["b"]
    assert "--restore" in lab.complaints()
