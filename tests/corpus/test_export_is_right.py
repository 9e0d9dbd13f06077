"""An export has the current text and the right span, and cannot be taken for whole until it is."""

import gzip
import json
import os
import shutil
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corpora import jsonl, wav, write

from hedgerow import AlreadyExists, InvalidInput
from hedgerow.corpus import export_snapshot, import_corpus, writers
from hedgerow.storage import syncing

FORMATS = ["parquet", "webdataset", "lhotse", "nemo"]


def export(lab, format, **options):
    lab.out = lab.folder.with_name("out")
    return export_snapshot(lab.store.snapshot("main"), lab.out, format, **options)


def load_cut(lab, *texts):
    source = {"type": "file", "channels": [0], "source": "r.wav"}
    recording = {"id": "r", "sources": [source], "sampling_rate": 8000, "num_samples": 16000, "duration": 2.0}
    said = [
        {"id": text, "recording_id": "r", "start": n, "duration": 1, "text": text, "speaker": "A"}
        | {"alignment": {"word": [[text, n, 1, None]]}}
        for n, text in enumerate(texts)
    ]
    cut = {"id": "a", "start": 0, "duration": 2.0, "channel": 0, "supervisions": said, "recording": recording}
    lab.load({"cuts.jsonl": jsonl(cut | {"type": "MonoCut"}), "r.wav": wav(0, 2)}, into="main")


@pytest.mark.parametrize(
    ("texts", "correction", "options", "expected"),
    [
        (["x", "y"], {}, {}, [("x", "A", 1, True), ("y", "A", 1, True)]),
        (["x"], {"text": "new", "speaker": "B"}, {}, [("new", "B", 1, False)]),
        (["x"], {"text": "new"}, {"columns": ["supervisions"]}, [("new", "A", 1, False)]),
        (["x", "y"], {"speaker": "B"}, {}, [("x", "B", 1, False), ("y", "B", 1, False)]),
        (["x", "y"], {"text": "new"}, {}, [("new", "A", 2, False)]),
        (["x", "y"], {"text": None}, {}, [(None, "A", 1, False)] * 2),
        (["x"], {}, {"text_column": ""}, [(None, "A", 1, False)]),
        ([], {}, {}, []),
        ([], {"text": "new"}, {}, [("new", None, 2, False)]),
        (["x", "y"], {"payload": wav(0, 0.5)}, {}, [("x y", "A", 0.5, False)]),
    ],
    ids=range(10),
)
def test_supervisions_follow_the_columns(lab, texts, correction, options, expected):
    load_cut(lab, *texts)
    lab.store.branch("main").import_rows(
        {k: [v] for k, v in ({"id": "a"} | correction).items()}, replace=True
    )
    export(lab, "lhotse", **options)
    said = json.loads(gzip.decompress((lab.out / "cuts.jsonl.gz").read_bytes()))["supervisions"]
    assert [(s.get("text"), s.get("speaker"), s["duration"], "alignment" in s) for s in said] == expected


@pytest.mark.parametrize("column", ["text_tn", "said"])
def test_one_row_with_both_columns_does_not_rule_out_the_transcript(lab, column):
    rows = {"id": ["a", "b"], "payload": [wav()] * 2, column: ["Good day."] * 2, "text": ["Hello.", None]}
    lab.store.create_branch("main").import_rows(rows)
    with pytest.raises(InvalidInput, match=f"'text' or '{column}'"):
        export(lab, "nemo")


def test_a_span_that_is_stated_twice_must_agree(lab):
    rows = {"id": list("abc"), "payload": [wav(0, 2)] * 3, "payload_start": [0.5] * 3, "end": [1.0] * 3}
    rows |= {"duration": [0.5, 2.0, 2.0], "payload_duration": [None, None, 0.5]}
    lab.store.create_branch("main").import_rows(rows)
    assert [problem.id for problem in export(lab, "nemo").problems] == ["b"]
    lines = (lab.out / "manifest.jsonl").read_text().splitlines()
    assert [json.loads(line)["duration"] for line in lines] == [0.5, 0.5]


@pytest.mark.parametrize("first", [None, b"of an unknown kind"])
def test_audio_is_seen_after_other_rows(lab, first):
    main = lab.store.create_branch("main")
    main.import_rows({"id": list(map(str, range(2000))), "payload": [first] + [None] * 1999})
    main.import_rows({"id": ["clip"], "payload": [wav()]})
    export(lab, "parquet")
    assert "audio" in pq.read_schema(lab.out / "part-00000.parquet").names


@pytest.fixture
def clips(lab):
    lab.store.create_branch("main").import_rows({"id": list("abc"), "payload": [wav(n) for n in range(3)]})
    return lab


def shown(folder):
    return sorted(path.name for path in folder.glob("[!.]*") if path.is_file())


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("can_move", [True, False])
def test_at_no_rename_does_it_look_whole(clips, format, can_move, monkeypatch):
    rename, seen = Path.rename, []

    def watched(path, to):
        if path == clips.out and not can_move:
            raise OSError("a mount point")
        seen.append(shown(clips.out))
        if clips.out.exists():
            with pytest.raises(InvalidInput, match="not finished"):
                import_corpus(clips.store, clips.out, "back")
        return rename(path, to)

    monkeypatch.setattr(Path, "rename", watched)
    export(clips, format, shard_bytes=1)
    assert len(seen) >= 2 and not (can_move and any(seen))
    assert import_corpus(clips.store, clips.out, "back").added >= 3
    assert not list(clips.out.parent.glob(".*"))


@pytest.mark.parametrize("format", FORMATS)
def test_every_file_is_synced_before_any_has_its_name(clips, format, monkeypatch):
    synced = set()
    monkeypatch.setattr(syncing, "syncs_whole", lambda _: False)
    monkeypatch.setattr(
        syncing,
        "sync_folder",
        lambda path: path.is_file() and not shown(clips.out) and synced.add(path.stat().st_ino),
    )
    export(clips, format, shard_bytes=1)
    assert synced >= {path.stat().st_ino for path in clips.out.rglob("*") if path.is_file()}


def test_of_two_exports_that_found_the_folder_empty_one_is_refused(clips, monkeypatch):
    claim = writers.Output.claim

    def overtaken(self):
        monkeypatch.setattr(writers.Output, "claim", claim)
        export(clips, "parquet", where="id == 'a'")
        claim(self)

    monkeypatch.setattr(writers.Output, "claim", overtaken)
    with pytest.raises(AlreadyExists):
        export(clips, "parquet")
    assert pq.read_table(clips.out)["id"].to_pylist() == ["a"]
    assert [path.name for path in clips.out.iterdir()] == ["part-00000.parquet"]


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("step", ["write", "sync", "rename"])
@pytest.mark.parametrize("error", [OSError, KeyboardInterrupt])
def test_one_that_failed_can_be_run_again(clips, format, step, error, monkeypatch):
    rename, named = Path.rename, []

    def fail(*_):
        raise error

    @contextmanager
    def fail_late(_):
        yield
        fail()

    def second_fails(path, to):
        named.extend([to] * path.name.endswith(".partial"))
        return fail() if named[1:] == [to] else rename(path, to)

    with monkeypatch.context() as patch, pytest.raises(error):
        if step != "write":
            patch.setattr(
                *(
                    (writers, "_synced_afterwards", fail_late)
                    if step == "sync"
                    else (Path, "rename", second_fails)
                )
            )
        export(clips, format, shard_bytes=1, on_progress=fail if step == "write" else None)
    assert not [*clips.out.iterdir(), *clips.out.parent.glob(".*")]
    assert export(clips, format).added == 3


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("error", [KeyboardInterrupt, AlreadyExists])
def test_files_that_were_put_there_meanwhile_are_kept(clips, format, error):
    names = ["audio/own.wav", "part-00000.parquet", "shard-00000.tar", "manifest.jsonl", "cuts.jsonl.gz"]
    theirs = dict.fromkeys(names if error is KeyboardInterrupt else names[1:], b"the only copy")

    def meanwhile(_):
        for name, data in theirs.items():
            (clips.out / name).parent.mkdir(exist_ok=True)
            (clips.out / name).write_bytes(data)
        if error is KeyboardInterrupt:
            raise error

    with pytest.raises(error):
        export(clips, format, on_progress=meanwhile)
    assert contents(clips.out) == theirs


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("at", [1, 3])
@pytest.mark.parametrize("is_finished", [True, False])
def test_one_that_stalled_leaves_its_successor_alone(clips, format, at, is_finished):
    theirs = {}

    def stall(report):
        if report.done == at and not theirs:
            shutil.rmtree(clips.out)
            export(clips, format, shard_bytes=1, where="id == 'a'")
            write(clips.out, {} if is_finished else {".export.unfinished": ""})
            theirs.update(contents(clips.out))

    with pytest.raises(OSError):
        export(clips, format, shard_bytes=1, on_progress=stall)
    assert theirs and contents(clips.out) == theirs


def test_where_only_files_can_be_renamed_all_that_is_published_is_synced(clips, monkeypatch):
    rename, synced = os.rename, {}

    def only_files(path, to):
        if os.path.isdir(path):
            raise OSError("a mounted bucket")
        rename(path, to)

    def state(path):
        return sorted(os.listdir(path)) if path.is_dir() else path.read_bytes()

    monkeypatch.setattr(os, "rename", only_files)
    monkeypatch.setattr(writers, "CLIPS_PER_FOLDER", 2)
    monkeypatch.setattr(syncing, "syncs_whole", lambda _: False)
    monkeypatch.setattr(syncing, "sync_folder", lambda path: synced.update({path.stat().st_ino: state(path)}))
    export(clips, "nemo")
    assert len(list(clips.out.glob("audio/*/*"))) == 3
    assert all(synced.get(path.stat().st_ino) == state(path) for path in [clips.out, *clips.out.rglob("*")])


@pytest.mark.parametrize("can_move", [True, False])
@pytest.mark.parametrize("error", [OSError, KeyboardInterrupt])
def test_a_failure_at_any_rename_leaves_the_folder_empty(clips, can_move, error, monkeypatch):
    rename, left = os.rename, [0]

    def failing(path, to):
        if os.path.isdir(path) and not can_move:
            raise OSError("a mounted bucket")
        left[0] -= 1
        if left[0] or error is KeyboardInterrupt:
            rename(path, to)
        if not left[0]:
            raise error

    monkeypatch.setattr(os, "rename", failing)
    monkeypatch.setattr(writers, "CLIPS_PER_FOLDER", 2)
    export(clips, "nemo")
    whole, renames = contents(clips.out), -left[0]
    assert renames > 3
    # An error at the first only says that the folder cannot be moved.
    for at in range(1 + (can_move and error is OSError), renames + 1):
        shutil.rmtree(clips.out)
        left[0] = at
        with pytest.raises(error):
            export(clips, "nemo")
        assert not [*clips.out.iterdir(), *clips.out.parent.glob(".*")]
    export(clips, "nemo")
    assert contents(clips.out) == whole


def test_what_a_killed_one_left_is_named(clips):
    write(clips.folder.with_name("out"), {".export.unfinished": ""})
    with pytest.raises(AlreadyExists, match="has not finished"):
        export(clips, "parquet")


@pytest.mark.parametrize(
    "kind",
    [pa.decimal128(5, -2), pa.decimal128(2, 5), pa.list_(pa.decimal256(5, -2)), pa.binary(0), pa.struct([])],
)
def test_a_column_that_parquet_cannot_hold_is_named(lab, kind):
    lab.store.create_branch("main").import_rows({"id": ["a"], "n": [1], "odd": pa.nulls(1, kind)})
    with pytest.raises(InvalidInput, match="column 'odd'"):
        export(lab, "parquet")
    assert export(lab, "parquet", columns=["n"]).added == 1


@pytest.mark.parametrize("second", ["plain", "after mkdir", "by a link"])
@pytest.mark.parametrize("format", ["nemo", "parquet"])
def test_a_second_export_is_kept_out_at_every_rename_of_the_first(clips, format, second, monkeypatch):
    rename, refusals, out = os.rename, [], clips.folder.with_name("out")
    (link := out.with_name("link")).symlink_to(out)

    def contested(path, to):
        monkeypatch.setattr(os, "rename", rename)
        if second == "after mkdir":
            out.mkdir(exist_ok=True)
        with pytest.raises(AlreadyExists, match="has not finished") as refusal:
            export_snapshot(
                clips.store.snapshot("main"), link if second == "by a link" else out, "webdataset"
            )
        refusals.append(refusal)
        monkeypatch.setattr(os, "rename", contested)
        rename(path, to)

    monkeypatch.setattr(os, "rename", contested)
    export(clips, format, shard_bytes=1)
    monkeypatch.setattr(os, "rename", rename)
    assert len(refusals) > 3 and not list(out.parent.glob(".*"))
    assert import_corpus(clips.store, out, "back").added >= 3


def test_the_name_that_a_killed_one_left_beside_the_folder_is_given(clips, monkeypatch):
    rename, left = os.rename, []

    def watched(path, to):
        left.extend(clips.out.parent.glob(".export-*"))
        rename(path, to)

    monkeypatch.setattr(os, "rename", watched)
    export(clips, "parquet")
    clips.out.rename(left[0])
    export_snapshot(clips.store.snapshot("main"), clips.out.with_name("other"))
    with pytest.raises(AlreadyExists, match=left[0].name):
        export(clips, "parquet")
    assert not clips.out.exists()


@pytest.mark.parametrize("error", [OSError, KeyboardInterrupt])
def test_a_failure_at_its_last_sync_leaves_the_folder_empty(clips, error, monkeypatch):
    failed = []

    def sync(path):
        if shown(clips.out) and not (clips.out / ".export.unfinished").exists() and not failed:
            failed.append(path)
            raise error

    monkeypatch.setattr(syncing, "sync_folder", sync)
    with pytest.raises(error):
        export(clips, "nemo")
    assert not [*clips.out.iterdir(), *clips.out.parent.glob(".*")]
    assert export(clips, "nemo").added == 3


def test_an_empty_draft_that_cannot_be_deleted_does_not_spoil_it(clips, monkeypatch):
    def busy(path):
        raise OSError("busy")

    with monkeypatch.context() as patch:
        patch.setattr(shutil, "rmtree", busy)
        assert export(clips, "nemo").added == 3
    report = import_corpus(clips.store, clips.out, "back")
    assert report.added >= 3 and not report.problems


def transcribed(lab, columns):
    lab.store.create_branch("main").import_rows({"id": ["a", "b"], "payload": [wav()] * 2} | columns)


@pytest.mark.parametrize("format", ["lhotse", "nemo"])
@pytest.mark.parametrize(
    "columns",
    [
        {"text": ["Hello.", ""], "sentence": ["", "Good day."]},
        {"text": ["Hello.", " "], "text_tn": [None, "Good day."]},
        {"text": ["Hello.", ""], "normalized_text": ["hello", "good day"]},
        {"src_text": ["Hello.", None], "tgt_text": ["Hallo.", "Guten Tag."]},
        {"tgt_text": ["Hallo.", "Guten Tag."], "text_tn": ["Hello.", "Good day."]},
        {"tgt_text": ["Hallo.", "Guten Tag."], "source_text": ["Hello.", "Good day."]},
        {"tgt_text": ["Ja.", "Nein."], "source_transcript": ["Yes.", "No."]},
        {"text": ["Hello.", ""], "text_tn": ["Hello.", "Yes."]},
        {"sentence": ["Hello.", None], "TGT_TEXT": ["Hallo.", "Guten Tag."]},
    ],
)
def test_a_transcript_that_is_unclear_for_some_rows_stops_a_manifest(lab, format, columns):
    transcribed(lab, columns)
    first, second = columns
    with pytest.raises(InvalidInput, match=f"'{first}' or '{second}'.*--text-column"):
        export(lab, format)
    assert not lab.out.exists()
    assert export(lab, format, text_column=first).added == 2


@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ({"text": ["Hello.", None], "sentence": [None, "Good day."]}, ["Hello.", "Good day."]),
        ({"text": ["Hello.", None], "tgt_text": [None, "Good day."]}, ["Hello.", "Good day."]),
        ({"src_text": ["Hello.", None], "tgt_text": ["Hello.", "Good day."]}, ["Hello.", "Good day."]),
        ({"src_text": ["Hello.", "Good day."], "tgt_text": ["Hallo.", None]}, ["Hello.", "Good day."]),
        ({"text": ["Hello.", ""], "transcript_version": ["v1", "v1"]}, ["Hello.", ""]),
        ({"tgt_text": ["Hello.", "Good day."], "text_source": ["A show"] * 2}, ["Hello.", "Good day."]),
        ({"tgt_text": ["Hello.", "Yes."], "transcript_author": ["Ann Lee"] * 2}, ["Hello.", "Yes."]),
        ({"text": ["Hello.", None], "normalized_text": ["hello", "good day"]}, ["Hello.", "good day"]),
        ({"text": ["Hello.", ""], "normalized_text": ["hello", ""], "title": ["A show"] * 2}, ["Hello.", ""]),
    ],
)
def test_corpora_that_name_their_transcripts_differently_share_a_manifest(lab, columns, expected):
    transcribed(lab, columns)
    export(lab, "nemo")
    lines = (lab.out / "manifest.jsonl").read_text().splitlines()
    assert [json.loads(line)["text"] for line in lines] == expected
