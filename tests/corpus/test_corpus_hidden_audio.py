"""A manifest takes no audio that is hidden below the folder which the two share."""

import pytest
from corpora import jsonl, wav, write


@pytest.mark.parametrize(
    "line",
    [
        {"audio": "../.private/a.wav"},
        {"audio": "link.wav"},
        {"audio": "folder/a.wav"},
        {"audio": "../.private/a.wav", "start": 0.25, "end": 0.5},
        {"audio": f"../.private/a.zip:0:{len(wav())}"},
    ],
)
def test_hidden_audio_needs_its_folder_named(lab, line):
    write(
        lab.folder,
        {".private/a.wav": wav(0, 1), ".private/a.zip": wav(), "c/t.jsonl": jsonl({"id": "a"} | line)},
    )
    (lab.folder / "c/link.wav").symlink_to("../.private/a.wav")
    (lab.folder / "c/folder").symlink_to("../.private")
    assert lab.load({}, "c/t.jsonl") == {}
    assert "is hidden" in lab.complaints()
    if line["audio"].startswith(".."):
        assert len(lab.load({}, "c/t.jsonl", audio_root=lab.folder / ".private")) == 1


def test_caches_annexes_and_absolute_paths_work(lab):
    annexed, top = ".git/annex/objects/Xy/SHA256E--1.wav/SHA256E--1.wav", lab.folder / ".cache/c"
    paths = ["own.wav", "annexed.wav", f"{lab.folder}/shared/a.wav", ".drafts/annexed.wav"]
    files = {
        "own.wav": wav(),
        annexed: wav(),
        ".drafts/x": "",
        "t.jsonl": jsonl(*({"audio": p} for p in paths)),
    }
    write(top, files)
    (top / "annexed.wav").symlink_to(annexed)
    (top / ".drafts/annexed.wav").symlink_to(top / annexed)
    assert list(lab.load({"shared/a.wav": wav()}, top / "t.jsonl")) == paths[:3]
