"""A manifest may name any file. Only audio, and the corpus's own files, get into the store."""

import json

import pytest

import hedgerow
from hedgerow.corpus import import_corpus

WAV = b"RIFF\0\0\0\0WAVE"


@pytest.fixture
def run(tmp_path):
    files = {
        "home/.ssh/key": b"secret",
        "home/notes.txt": b"secret",
        "home/mail.zip": b"secret",
        "home/clip": WAV,
        "home/clip.amr": b"an unknown kind",
        "corpus/.env": b"secret",
        "corpus/feats/a.npy": b"features",
    }
    for name, data in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(data)
    (tmp_path / "corpus/link.wav").symlink_to(tmp_path / "home/.ssh/key")

    def run(*paths, **options):
        lines = [json.dumps({"id": f"r{n}", "audio": str(path)}) + "\n" for n, path in enumerate(paths)]
        (manifest := tmp_path / "corpus/rows.jsonl").write_text("".join(lines))
        store = hedgerow.connect(tmp_path / "store")
        report = import_corpus(store, manifest, "main", **options)
        return report, store.snapshot("main").scan(["payload"]).read_all()["payload"].to_pylist()

    return run


@pytest.mark.parametrize(
    "path", ["{}/home/.ssh/key", "../home/notes.txt", "link.wav", ".env", "../home/mail.zip:0:6"]
)
def test_a_private_file_is_reported_and_not_stored(run, tmp_path, path, caplog):
    report, payloads = run("feats/a.npy", path.format(tmp_path))
    assert payloads == [b"features"]
    assert [(each.id, "is not audio" in each.message) for each in report.problems] == [("r1", True)]
    assert "left out" in caplog.text


@pytest.mark.parametrize("path", ["../home/notes.txt", "link.wav", ".env"])
def test_a_private_file_is_no_transcript(run, tmp_path, path):
    line = {"audio_filepath": "../home/clip", "text_filepath": path}
    (manifest := tmp_path / "corpus/nemo.json").write_text(json.dumps(line))
    store = hedgerow.connect(tmp_path / "store")
    [problem] = import_corpus(store, manifest, "main").problems
    assert ("text_filepath is hidden, or outside" in problem.message, len(store.snapshot("main"))) == (
        True,
        0,
    )


def test_audio_may_lie_anywhere(run):
    report, payloads = run("../home/clip", "../home/clip.amr")
    assert (report.left_out, payloads) == (0, [WAV, b"an unknown kind"])


def test_the_audio_root_counts_as_part_of_the_corpus(run, tmp_path):
    report, payloads = run("notes.txt", audio_root=tmp_path / "home")
    assert (report.left_out, payloads) == (0, [b"secret"])
