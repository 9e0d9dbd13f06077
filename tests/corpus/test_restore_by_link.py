"""Importing a renamed file again mends its link, also if its row was removed."""

import pytest
from corpora import wav
from linked import Linked, clips


@pytest.mark.parametrize("gone_by", ["remove", "other audio"])
def test_a_restore_by_link_mends_the_link_of_a_pin(tmp_path, n, gone_by):
    def import_by_link(name):
        (manifest := lab.folder / "clips.csv").write_text(f"id,path\na,{name}\n")
        lab.run("import", manifest, "--into", n.main, "--link", "--restore")

    lab = Linked((str(tmp_path / "store"), None), tmp_path, n)
    (lab.folder / "old.wav").write_bytes(clip := wav(0, 2))
    import_by_link("old.wav")
    lab.store.pin(n.main, n.pin)
    if gone_by == "remove":
        lab.store.branch(n.main).remove(["a"])
    else:
        lab.store.branch(n.main).import_rows({"id": ["a"], "payload": [wav(1, 2)]}, replace=True)
    (lab.folder / "old.wav").rename(lab.folder / "new.wav")
    import_by_link("new.wav")
    assert clips(lab.at("pin").scan()) == {"a": clip}
