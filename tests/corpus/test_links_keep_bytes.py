"""Audio that the store has had, or has called absorbed, outlasts its source."""

import shutil

import pyarrow as pa
import pytest
from corpora import jsonl
from linked import CLIPS, Linked, clips

import hedgerow
from hedgerow import HedgerowError
from hedgerow.client.admin import links
from hedgerow.format.payloads import UNREAD, Link, key_of
from hedgerow.format.segment import MAX_ROWS
from hedgerow.index import shard

pytestmark = pytest.mark.filterwarnings("ignore:the backup lacks")


@pytest.fixture
def lab(tmp_path, n):
    return Linked((str(tmp_path / "store"), None), tmp_path, n)


def objects(folder):
    return {path.relative_to(folder) for path in folder.glob("objects/*/*") if len(path.name) >= 32}


def losses(lab, tmp_path, of_commits=False):
    """Absorbs the trunk, and then turns to a copy of the store for each object of that, which it has lost."""
    before = objects(tmp_path / "store")
    lab.run("link", "absorb", lab.n.main)
    added = sorted(objects(tmp_path / "store") - before)
    added = [
        it
        for it in added
        if (tmp_path / "store" / it).read_bytes().startswith(b"hedgerow segment") != of_commits
    ]
    assert len(added) >= 2
    for number, (name, has_index) in enumerate((name, each) for name in added for each in (True, False)):
        shutil.copytree(tmp_path / "store", copy := tmp_path / f"store-{number}")
        (copy / name).unlink()
        if not has_index:
            shutil.rmtree(copy / "index", ignore_errors=True)
        lab.address, lab.store = (str(copy), None), hedgerow.connect(copy, timeout=20)
        yield copy
        shutil.rmtree(copy, ignore_errors=True)


def without_source(lab, *refs):
    lab.folder.rename(away := lab.folder.with_name("away"))
    assert [clips(lab.at(ref).scan()) for ref in refs] == [CLIPS] * len(refs)
    away.rename(lab.folder)


def rename(lab, old, new):
    (lab.folder / old).rename(lab.folder / new)
    lines = ({"id": name, "path": f"{new}/{name}.wav", "text": "hi"} for name in CLIPS)
    (lab.folder / "all.jsonl").write_text(jsonl(*lines))


def test_whichever_object_is_lost_the_source_serves_and_is_absorbed_again(lab, tmp_path, n):
    lab.load()
    lab.store.pin(n.main, n.pin)
    for copy in losses(lab, tmp_path):
        assert clips(lab.at("pin").scan()) == CLIPS
        lab.load("later")
        assert "Absorbed 0" not in lab.run("link", "absorb", n.later)
        assert "Absorbed 0" in lab.run("link", "absorb", n.later)
        without_source(lab, "pin", "later")
        assert lab.store.backup(copy / "backup").linked == 0
        lab.store = hedgerow.connect(copy / "backup")
        without_source(lab, "pin")


def test_the_source_serves_too_if_a_commit_of_the_hidden_branch_is_lost(lab, tmp_path):
    lab.load()
    for _ in losses(lab, tmp_path, of_commits=True):
        assert clips(lab.at().scan()) == CLIPS


def test_and_is_absorbed_again(lab, tmp_path, n):
    lab.load()
    set_aside = 0
    for copy in losses(lab, tmp_path, of_commits=True):
        audio = {it for it in objects(copy) if (copy / it).read_bytes().startswith(b"hedgerow segment")}
        lab.run("link", "absorb", n.main, "--timeout", 20)
        lab.store.gc()
        without_source(lab, "main")
        assert audio <= objects(copy)
        for name in {ref.name for ref in lab.store.refs()} - {n.main}:
            set_aside += 1
            lab.store.delete_branch(name, force=True)
            lab.store.gc()
            assert not lab.store.check().missing and lab.store.backup(copy / "backup").linked == 0
            without_source(lab, "main")
    assert set_aside


@pytest.mark.parametrize("is_commit", [True, False])
def test_a_lost_list_that_is_put_back_serves_again_after_other_clips_were_absorbed(
    lab, tmp_path, n, is_commit, monkeypatch
):
    monkeypatch.setattr(shard, "_LOST_RETRY_SECONDS", 0.1)
    lab.load()
    lab.store.pin(n.main, n.some, where="id == 'large'")
    for copy in losses(lab, tmp_path, is_commit):
        lab.run("link", "absorb", n.some, "--timeout", 20)
        for name in objects(tmp_path / "store") - objects(copy):
            shutil.copy(tmp_path / "store" / name, copy / name)
        without_source(lab, "main")
        lab.folder.rename(away := lab.folder.with_name("away"))
        lab.store.gc()
        lab.run("link", "absorb", "--timeout", 20)
        assert lab.store.check().linked == lab.store.backup(copy / "backup").linked == 0
        assert clips(hedgerow.connect(copy / "backup").snapshot(n.main).scan()) == CLIPS
        away.rename(lab.folder)


def test_a_merge_of_some_stored_clips_mends_their_lost_copy(lab, tmp_path, n):
    lab.load()
    rows = lab.at().get(["large"])
    for _ in losses(lab, tmp_path):
        lab.store.create_branch(n.mend).import_rows(rows.drop_columns("import/duration"))
        lab.store.merge(n.mend, n.main)
        lab.folder.rename(away := lab.folder.with_name("away"))
        assert lab.at().get(["large"]) == rows
        away.rename(lab.folder)


def test_a_lost_copy_harms_a_backup_only_through_a_ref_that_links_to_it(lab, tmp_path, n):
    lab.load()
    for copy in losses(lab, tmp_path):
        with pytest.raises(HedgerowError) as refusal:
            lab.store.backup(copy / "harmed")
        assert "/absorbed/" not in str(refusal.value)
        lab.store.delete_branch(n.main, force=True)
        assert lab.store.backup(copy / "backup").lost == 1


@pytest.mark.parametrize("is_absorbed", [False, True])
@pytest.mark.parametrize("way", ["import", "merge", "fork"])
def test_a_restored_row_keeps_the_audio_that_was_stored(lab, n, way, is_absorbed):
    lab.load(link=is_absorbed)
    lab.run("link", "absorb", n.main)
    rename(lab, "wavs", "moved")
    if way == "merge":
        lab.load("team")
        lab.store.branch(n.team).remove(list(CLIPS))
        lab.store.merge(n.team, n.main, prefer="source")
        lab.store.branch(n.main).import_rows({"id": list(CLIPS)}, restore=True)
    else:
        lab.store.branch(n.main).remove(list(CLIPS))
        lab.store.create_branch(n.fork, n.main)
        lab.load("main" if way == "import" else "fork", restore=True)
        lab.store.merge(n.fork, n.main)
    without_source(lab, "main")


def test_a_stored_copy_mends_every_link_that_its_row_had(lab, n):
    lab.load()
    lab.store.pin(n.main, n.first)
    rename(lab, "wavs", "second")
    shutil.copytree(lab.folder / "second", lab.folder / "wavs")
    assert lab.load(replace=True, skip=["wavs"]).stored == 0
    shutil.rmtree(lab.folder / "wavs")
    lab.store.pin(n.main, n.second)
    rename(lab, "second", "third")
    lab.load(link=False, replace=True)
    without_source(lab, "first", "second", "main")


def test_so_does_a_link_that_replaces_a_dead_one(lab, n):
    lab.load()
    lab.store.pin(n.main, n.first)
    rename(lab, "wavs", "second")
    assert lab.load(replace=True).stored == len(CLIPS)
    without_source(lab, "first", "main")


def test_a_first_copy_absorbs_the_receivers_links(lab, tmp_path, n):
    lab.load()
    sender = hedgerow.connect(tmp_path / "sender")
    sender.create_branch("main").import_rows({"id": list(CLIPS), "payload": list(CLIPS.values())})
    sender.pin("main", "v1")
    sender.copy("v1", lab.store)
    without_source(lab, "main")


def test_a_copy_stores_again_what_the_receiver_has_lost(lab, tmp_path, n):
    lab.load()
    lab.store.pin(n.main, "v1")
    lab.store.copy("v1", laptop := hedgerow.connect(tmp_path / "laptop"))
    laptop.create_branch("work", "v1").attach("p", {"id": ["small"], "k": [1]})
    laptop.pin("work", n.back)
    for _ in losses(lab, tmp_path):
        laptop.copy(n.back, lab.store)
        without_source(lab, "back")


def test_a_link_does_not_confirm_a_stored_clip_that_is_lost(lab, tmp_path):
    lab.load(link=False)
    max((tmp_path / "store").glob("objects/*/*"), key=lambda path: path.stat().st_size).unlink()
    with pytest.raises(hedgerow.InvalidInput, match=r"'huge'.* is lost.* not as links"):
        lab.forge("main", "huge", Link(key_of(CLIPS["huge"]), lab.place, "wavs/huge.wav", 0))


def test_lost_links_that_only_history_had_stop_no_restore(lab, tmp_path, n):
    lab.store.create_branch(n.main)
    before = objects(tmp_path / "store")
    lab.forge("main", "a", Link(key_of(CLIPS["large"]), lab.place, "wavs/large.wav", 0))
    written = [tmp_path / "store" / name for name in objects(tmp_path / "store") - before]
    lab.store.branch(n.main).remove(["a"])
    next(path for path in written if path.read_bytes().startswith(b"hedgerow segment")).unlink()
    assert hedgerow.restore(tmp_path / "store", tmp_path / "restored", timeout=10).lost == 1


def test_tiny_clips_are_absorbed_in_batches_that_fit_a_request():
    unread = {"id": "a", "link": Link(key_of(b"x"), "lab", "a", 0).encode(), "root": "/"}
    page = pa.table({"unread": pa.array([unread] * (MAX_ROWS + 1), UNREAD)})
    assert max(map(len, links._batches([page]))) <= MAX_ROWS


def test_a_dead_link_keeps_no_other_sample_from_its_key(lab, n):
    lab.load()
    (lab.folder / "wavs/large.wav").unlink()
    with pytest.raises(hedgerow.SourceChanged, match="large"):
        lab.store.enrich(n.main, "p", ["k"], lambda rows: {"id": rows["id"], "k": [1] * len(rows)})
    assert lab.at().missing("p", "k").read_all()["id"].to_pylist() == ["large"]


@pytest.mark.parametrize("is_merged", [False, True])
def test_links_are_found_though_the_commit_that_wrote_them_is_lost(lab, tmp_path, n, is_merged):
    lab.store.create_branch(n.main, exist_ok=True)
    lab.load("job")
    if is_merged:
        lab.store.merge(n.job, n.main)
    commit = lab.store.delete_branch(n.job, force=True)
    shutil.copytree(tmp_path / "store", copy := tmp_path / "copy")
    (copy / "objects" / commit[:8] / commit[:48]).unlink()
    lab.address, lab.store = (str(copy), None), hedgerow.connect(copy, timeout=20)
    if not is_merged:
        lab.store.backup(tmp_path / "backup")
        hedgerow.restore(tmp_path / "backup", tmp_path / "restored", timeout=20)
        assert not lab.store.check().missing
    lab.run("link", "absorb", "--timeout", 20)
    without_source(lab, *["main"] * is_merged)
