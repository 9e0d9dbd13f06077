"""Importing a renamed file again mends its link, also if its row was removed."""

import subprocess
import sys
from pathlib import Path

import pytest
from corpora import wav

import hedgerow


@pytest.mark.xfail(
    strict=True, raises=hedgerow.SourceChanged, reason="only the links of shown rows are mended"
)
def test_a_restore_by_link_mends_the_link_of_a_pin(tmp_path):
    def run(command):
        program = Path(sys.executable).with_name("hedgerow")
        subprocess.run(
            [program, *command.split(), "--store", "./store"], cwd=tmp_path, check=True, timeout=300
        )

    def import_by_link(name):
        (corpus / "clips.csv").write_text(f"id,path\na,{name}\n")
        run("import corpus/clips.csv --into main --link --restore")

    (corpus := tmp_path / "corpus").mkdir()
    (corpus / "old.wav").write_bytes(wav(0, 2))
    store = hedgerow.connect(tmp_path / "store")
    run("link add lab ./corpus")
    import_by_link("old.wav")
    store.pin("main", "v1")
    store.branch("main").remove(["a"])
    (corpus / "old.wav").rename(corpus / "new.wav")
    import_by_link("new.wav")
    assert store.snapshot("v1").get(["a"])["payload"].to_pylist() == [wav(0, 2)]
