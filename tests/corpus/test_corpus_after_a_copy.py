"""A clip whose import was reverted is no withdrawn one, in a store that got the revert by `copy` too."""

import pytest
from corpora import wav

import hedgerow
from hedgerow.corpus import import_corpus

COPIED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a revert is copied as a plain removal")


@pytest.mark.parametrize("where", [None, "id != 'nobody'"], ids=["whole", "subset"])
@pytest.mark.parametrize("name", ["lab", pytest.param("laptop", marks=COPIED)])
def test_clips_whose_import_was_reverted_can_be_imported_rightly(tmp_path, name, where):
    (clips := tmp_path / "corpus/clips").mkdir(parents=True)
    (clips / "one.wav").write_bytes(wav(1, 1))
    (clips.parent / "text.csv").write_text("id,text\none,hello\n")
    stores = {each: hedgerow.connect(tmp_path / each) for each in ("lab", "laptop")}
    lab = stores["lab"]
    lab.create_branch("main").import_rows({"id": ["first"], "payload": [b"x"]})
    lab.create_branch("mistake", "main")
    import_corpus(lab, clips, "mistake")
    merged = lab.merge("mistake", "main")
    lab.pin("main", "v1")
    lab.copy("v1", stores["laptop"])
    lab.revert(merged.id, "main")
    lab.pin("main", "v2", where=where)
    lab.copy("v2", stores["laptop"])
    stores[name].create_branch("work", "v2")
    import_corpus(stores[name], clips.parent, "work")
    assert stores[name].snapshot("work").scan(["id"]).read_all()["id"].to_pylist() == ["first", "one"]
