"""Linked audio gives the same bytes as stored audio, or an error."""

import asyncio
import json
import os
import pickle
import shutil
import uuid
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from corpora import jsonl, tar, wav, write
from linked import CLIPS, FILES, Linked, clips

import hedgerow
from hedgerow import Conflict, InvalidInput, SourceChanged, Unauthorized
from hedgerow.backup import losses
from hedgerow.client.admin import links
from hedgerow.corpus import export_snapshot, import_corpus
from hedgerow.engine.branching import naming
from hedgerow.format.payloads import Link, key_of
from hedgerow.service.audio import Absorb

LARGE = key_of(CLIPS["large"])
LONG = pc.binary_length(pc.field("payload")) > 10_000


@pytest.fixture(scope="module")
def used_stores():
    yield (addresses := set())
    for address in addresses:
        if address[1]:  # Until then, `check` reads the sources of deleted branches.
            hedgerow.connect(*address).gc()


@pytest.fixture
def lab(address, tmp_path, n, used_stores):
    used_stores.add(address)
    made = Linked(address, tmp_path, n)
    yield made
    for name in n.among(made.store.branches()):  # Other tests check the shared cluster.
        made.store.delete_branch(n[name], force=True)


@pytest.fixture
def alone(tmp_path, n):
    return Linked((str(tmp_path / "store"), None), tmp_path, n)


def exported(lab):
    export_snapshot(lab.at(), folder := lab.folder.parent / uuid.uuid4().hex, "parquet")
    rows = pa.concat_tables(map(pq.read_table, folder.rglob("*.parquet"))).to_pylist()
    return {row["id"]: row["audio"]["bytes"] for row in rows}


def enriched(lab):
    seen = {}

    def fn(rows):
        seen.update(clips(rows))
        return {"id": rows["id"], "k": [1] * len(rows)}

    lab.store.enrich(lab.n.main, uuid.uuid4().hex, ["k"], fn)
    return seen


def batched(lab):
    batches = pytest.importorskip("hedgerow.torch").Batches(lab.at(), ["id", "payload"], max_duration=1000)
    return {
        id: bytes(data) for batch in batches for id, data in zip(batch["id"], batch["payload"], strict=True)
    }


def saved(lab):
    for name in CLIPS:
        lab.at().get([name])
        lab.run("get", lab.n.main, name, "--payload", lab.folder.parent / name)
    return {name: (lab.folder.parent / name).read_bytes() for name in CLIPS}


WAYS = {
    "scan": lambda lab: clips(lab.at().scan()),
    "shuffle": lambda lab: clips(lab.at().scan(shuffle=1)),
    "shards": lambda lab: clips(lab.at().scan(shard=(0, 2))) | clips(lab.at().scan(shard=(1, 2))),
    "get": lambda lab: clips(lab.at().get([*CLIPS, *CLIPS][::-1])),
    "take": lambda lab: clips(lab.at().take([3, 1, 1, 0, 2])),
    "head": lambda lab: clips(lab.at().head()),
    "filter": lambda lab: clips(lab.at().scan(where="text == 'hi'")),
    "filter on payload": lambda lab: {
        lab.at().head(1, ["id"], where=pc.field("payload") == data)["id"][0].as_py(): data
        for data in CLIPS.values()
    },
    "dataset": lambda lab: clips(lab.at().to_dataset().to_table()),
    "export": exported,
    "enrich": enriched,
    "Batches": batched,
    "command": saved,
}


@pytest.mark.parametrize("way", WAYS)
def test_each_way_of_reading_gives_the_bytes_or_names_the_source(lab, way):
    lab.load()
    assert WAYS[way](lab) == CLIPS
    write(lab.folder, {"wavs/large.wav": wav(9, 1)})
    with pytest.raises(SourceChanged, match=r"'large' is linked to .*large.wav.* has changed") as caught:
        WAYS[way](lab)
    error = pickle.loads(pickle.dumps(caught.value))
    assert (error.id, error.place) == ("large", str(lab.folder / "wavs/large.wav"))


def test_sql_reads_the_payloads(alone):
    alone.load()
    query = (
        "sql",
        alone.n.main,
        "select sum(octet_length(payload))::int n from samples where payload is not null",
    )
    assert json.loads(alone.run(*query, "--json")) == {"n": sum(map(len, CLIPS.values()))}
    alone.lose_source()
    assert json.loads(alone.run(*query, "--json", status=1))["error"] == "SourceChanged"


def test_no_audio_is_stored_and_all_else_outlives_the_source(alone, tmp_path):
    assert "4 linked, 0 stored" in alone.run("import", alone.folder, "--into", alone.n.main, "--link")
    order = alone.at().scan(["id"], shuffle=3).read_all()
    alone.lose_source()
    held = b"".join(path.read_bytes() for path in (tmp_path / "store").rglob("*") if path.is_file())
    assert not any(data[100:200] in held for data in CLIPS.values())
    assert alone.at().scan(["id"], shuffle=3).read_all() == order
    assert alone.store.history(alone.n.main, "small")
    for name in CLIPS:
        with pytest.raises(SourceChanged, match="No such file"):
            alone.at().get([name])


def test_a_linked_clip_equals_a_stored_one(lab, n):
    lab.load(), lab.load("stored", link=False)
    assert lab.at().digest() == lab.at("stored").digest()
    assert lab.at()._sizes == lab.at("stored")._sizes  # They decide a shuffle's order.
    assert not lab.store.diff(n.main, n.stored).read_all()
    for into, link in ("main", True), ("stored", True), ("main", False):
        assert lab.load(into, link).added == 0
    assert lab.store.merge(n.main, n.stored).added == lab.store.merge(n.stored, n.main).added == 0


@pytest.mark.parametrize("names", [["small"], list(CLIPS)])
@pytest.mark.parametrize("first", [True, False])
def test_an_op_id_takes_a_link_for_the_bytes(alone, monkeypatch, names, first):
    monkeypatch.setattr("hedgerow.corpus.writes.signed", lambda *_: {"op_id": "once"})
    write(alone.folder, {"some.jsonl": jsonl(*({"id": name, "path": f"wavs/{name}.wav"} for name in names))})
    one, other = (
        import_corpus(alone.store, alone.folder / "some.jsonl", "main", link=it) for it in (first, not first)
    )
    assert one.commit == other.commit == alone.store.result("once").id


def test_a_link_to_the_same_audio_leaves_keys_fresh_and_other_audio_conflicts(lab, n):
    lab.load(link=False)
    enriched(lab)
    keys = lab.at().keys()
    lab.load(replace=True)
    assert (lab.at().keys(), lab.at().stale_counts()) == (keys, {})
    write(lab.folder, {"wavs/large.wav": wav(9, 1), "wavs/small.wav": wav(9, 0.05)})
    lab.load("other")
    lab.lose_source()
    with pytest.raises(Conflict) as caught:
        lab.store.merge(n.other, n.main)
    assert sorted(caught.value.cells["id"].to_pylist()) == ["large", "small"]


def test_a_corrected_or_restored_row_keeps_its_link(lab, n):
    lab.load()
    branch = lab.store.branch(n.main)
    branch.import_rows({"id": ["new"], "payload": [b"stored"]})
    branch.remove(["small"])
    branch.import_rows({"id": [*CLIPS, "new"], "text": list("abcde")}, restore=True)
    assert clips(lab.at().scan()) == CLIPS | {"new": b"stored"}
    assert lab.at().count("import/duration") == 4


def import_bytes(lab, n):
    lab.load()
    digest = lab.at().digest()
    lab.load(link=False)
    assert lab.at().digest() == digest


def merge_bytes(lab, n):
    lab.load(), lab.load("stored", link=False)
    lab.store.merge(n.stored, n.main)
    lab.store.delete_branch(n.stored)


def merge_links(lab, n):
    lab.load("linked"), lab.load(link=False)
    lab.store.merge(n.linked, n.main)


def correct_by_link(lab, n):
    lab.load(link=False)
    write(lab.folder, {"all.jsonl": FILES["all.jsonl"].replace('"hi"', '"ho"')})
    assert lab.load(replace=True).added == 4


def prefer_links(lab, n):
    lab.load(link=False)
    write(lab.folder, {"all.jsonl": FILES["all.jsonl"].replace('"hi"', '"ho"')})
    lab.load("linked")
    lab.store.merge(n.linked, n.main, prefer="source")


def revert_a_correction_with_bytes(lab, n):
    lab.load()
    rows = {"id": list(CLIPS), "payload": list(CLIPS.values()), "text": list("abcd")}
    lab.store.revert(lab.store.branch(n.main).import_rows(rows, replace=True).id, n.main)


def absorb_while_a_fork_has_other_links(lab, n):
    lab.load(), lab.store.create_branch(n.fork, n.main)
    shutil.copytree(lab.folder / "wavs", lab.folder / "moved")
    write(lab.folder, {"all.jsonl": FILES["all.jsonl"].replace("wavs/", "moved/")})
    import_corpus(lab.store, lab.folder / "all.jsonl", n.fork, link=True, replace=True)
    lab.run("link", "absorb", n.main)
    lab.store.merge(n.fork, n.main)


@pytest.mark.parametrize(
    "story",
    [
        import_bytes,
        merge_bytes,
        merge_links,
        correct_by_link,
        prefer_links,
        revert_a_correction_with_bytes,
        absorb_while_a_fork_has_other_links,
    ],
)
def test_stored_audio_never_gives_way_to_a_link(lab, n, story):
    story(lab, n)
    lab.lose_source()
    if not lab.store.session.is_remote:
        lab.store.gc()
    assert clips(lab.at().scan()) == CLIPS


def test_a_guessed_hash_reads_no_stored_or_absorbed_audio(lab, n):
    lab.load("stored", link=False), lab.load()
    lab.run("link", "absorb", n.main)
    lab.forge("guess", "large", link := Link(LARGE, lab.place, "wavs/small.wav", 0))
    assert "1 LEFT OUT" in lab.run("link", "absorb", n.guess, status=1)
    with pytest.raises(InvalidInput, match="does not have the hash"):
        lab.store.session.call(Absorb(), pa.table({"link": [link.encode()], "payload": [wav(9, 1)]}))
    with pytest.raises(SourceChanged):
        lab.at("guess").get(["large"])


@pytest.mark.parametrize(
    "path", ["../x.wav", "/x.wav", "wavs/../../x.wav", "", "a//b", "a/.", "..\\x", "a\0b", "a\r\n"]
)
def test_a_link_with_a_path_that_could_leave_its_place_is_refused(alone, path):
    with pytest.raises(InvalidInput, match="plain path"):
        alone.forge("main", "x", Link(LARGE, alone.place, path, 0))


def test_a_link_reaches_nothing_outside_a_named_place(alone, tmp_path):
    with pytest.raises(InvalidInput, match="no place is named 'nowhere'"):
        alone.forge("main", "x", Link(LARGE, "nowhere", "x.wav", 0))
    outside = write(tmp_path / "corpus2", {"x.wav": CLIPS["large"]})
    (alone.folder / "file.wav").symlink_to(outside / "x.wav")
    (alone.folder / "folder").symlink_to(outside)
    report = import_corpus(alone.store, alone.folder / "folder", "other", link=True)
    assert (report.added, report.left_out) == (0, 1) and "named place" in report.problems[0].message
    os.mkfifo(alone.folder / "pipe")
    for path in "file.wav", "folder/x.wav", "pipe", "wavs":
        alone.forge("main", path, Link(LARGE, alone.place, path, 0))
        with pytest.raises(SourceChanged, match=r"symbolic link|not a regular file"):
            alone.at().get([path])


@pytest.mark.parametrize("place", ["", "/", "s3://", "s3://b/../c", "s3://../c", "http://host/a"])
def test_a_place_is_a_folder_or_a_bucket(alone, place):
    assert "a place is" in alone.run("link", "add", "x", place, status=1)


def test_a_place_can_move(lab, tmp_path):
    lab.load()
    snapshot, moved = lab.at(), lab.folder.rename(tmp_path / "moved")
    lab.run("link", "add", lab.place, moved)
    assert {"name": lab.place, "place": str(moved)} in json.loads(lab.run("link", "list", "--json"))
    assert clips(snapshot.scan()) == CLIPS


def test_members_of_plain_tars_are_linked_and_what_is_cut_or_unpacked_is_stored(alone):
    parts = {"id": "cut", "offset": 0.25, "duration": 0.5}, {"id": "whole", "offset": 0, "duration": 1}
    files = {
        "a.tar": tar(("a.wav", CLIPS["small"]), ("a.txt", "hi"), ("b.wav", CLIPS["large"]), ("b.txt", "hi")),
        "c.tar.gz": tar(("c.wav", CLIPS["large"]), ("c.txt", "hi")),
        "d.json": jsonl(*({"audio_filepath": "wavs/large.wav", "text": "hi"} | each for each in parts)),
    }
    paths = [write(alone.folder, files) / name for name in files]
    assert "3 linked, 2 stored" in alone.run("import", *paths, "--into", "linked", "--link", "--in-order")
    alone.run("import", *paths, "--into", "stored", "--in-order")
    assert alone.store.snapshot("linked").digest() == alone.store.snapshot("stored").digest()
    assert alone.store.check().linked == 3


def test_check_reports_each_source_that_is_gone_or_changed_once(alone, n):
    alone.load()
    alone.store.pin(n.main, "pin")
    alone.store.branch(n.main).remove(["large"])
    assert "4 linked clips: 0 gone" in alone.run("check")
    write(alone.folder, {"wavs/large.wav": wav(9, 1)})
    (alone.folder / "wavs/small.wav").unlink()
    report = alone.store.check()
    assert sorted(os.path.basename(each.object) for each in report.findings) == ["large.wav", "small.wav"]
    assert "4 linked clips: 2 gone" in alone.run("check", status=1)


@pytest.mark.parametrize("is_pinned", [False, True])
def test_a_lost_source_fails_check_only_while_a_branch_or_pin_shows_it(alone, n, is_pinned):
    alone.load()
    for name in "small", "large":
        (alone.folder / f"wavs/{name}.wav").unlink()
    alone.store.branch(n.main).remove(["small"])
    report = alone.store.check()
    assert (report.linked, report.changed_sources, report.changed_in_history) == (4, 1, 1)
    assert [each.object for each in report.findings] == [f"{alone.folder}/wavs/large.wav"]
    if is_pinned:
        alone.store.pin(n.main, n.pin)
    alone.store.branch(n.main).remove(["large"])
    assert f"only in earlier commits: {2 - is_pinned} more" in alone.run("check", status=int(is_pinned))


def test_check_still_reports_if_the_linked_rows_are_lost(alone, tmp_path):
    alone.load()
    shutil.copytree(tmp_path / "store", copy := tmp_path / "damaged")
    max((each for each in (copy / "objects").rglob("*") if each.is_file()), key=os.path.getsize).unlink()
    report = hedgerow.connect(copy, timeout=1).check()
    assert report.missing == 1 and "not every source was read" in report.findings[-1].detail


def test_a_backup_says_what_it_lacks_and_a_copy_has_the_bytes(alone, n, tmp_path):
    alone.load()
    alone.store.pin(n.main, "pin")
    assert "lacks the audio of 4 linked clips" in alone.run("backup", "--to", tmp_path / "backup")
    with pytest.warns(UserWarning, match="4 linked clips"):
        assert hedgerow.restore(tmp_path / "backup", tmp_path / "restored").linked == 4
    assert clips(hedgerow.connect(tmp_path / "restored").snapshot("pin").scan()) == CLIPS
    copied = alone.store.copy("pin", hedgerow.connect(tmp_path / "copy"))
    alone.lose_source()
    assert clips(copied.scan()) == CLIPS
    with pytest.raises(SourceChanged):
        alone.store.copy("pin", late := hedgerow.connect(tmp_path / "late"))
    assert late.pins() == []


def test_what_is_absorbed_outlives_its_source_a_collection_and_the_store(alone, n, tmp_path):
    alone.load()
    digest, refs = alone.store.pin(n.main, "pin").digest(), alone.store.refs()
    with pytest.raises(InvalidInput, match="link absorb"):
        alone.store.pin("pin", "long", where=LONG)
    assert json.loads(alone.run("link", "absorb", n.main, "--json"))["clips"] == 4
    assert "Absorbed 0 clips" in alone.run("link", "absorb", "pin")
    assert alone.store.refs() == refs
    alone.lose_source()
    alone.store.delete_branch(n.main, force=True)
    with pytest.raises(InvalidInput, match="the store's own"):
        alone.store.delete_branch("/absorbed/", force=True)
    alone.store.gc()
    assert len(alone.store.pin("pin", "long", where=LONG)) == 3
    assert not alone.store.check().findings
    assert alone.store.backup(tmp_path / "backup").linked == 0
    hedgerow.restore(tmp_path / "backup", tmp_path / "restored")
    for name in "store", "backup", "restored":
        assert hedgerow.connect(tmp_path / name).snapshot("pin").digest() == digest


def test_absorb_goes_on_past_a_changed_source(lab, n):
    lab.load()
    write(lab.folder, {"wavs/large.wav": b"x"})
    assert "Absorbed 3 clips" in lab.run("link", "absorb", n.main, status=1)
    lab.lose_source()
    write(lab.folder, {"wavs/large.wav": CLIPS["large"]})
    assert clips(lab.at().scan()) == CLIPS


@pytest.mark.parametrize("pin", ["shared", "later"])
def test_a_copy_brings_the_audio_to_a_store_that_only_links_to_it(alone, n, tmp_path, pin):
    alone.load(), alone.store.pin(n.main, "shared")
    alone.store.copy("shared", other := hedgerow.connect(tmp_path / "other"))
    other.create_branch("main", "shared").import_rows({"id": ["new"], "payload": [b"new"]})
    other.pin("main", "later")
    alone.lose_source()
    assert clips(other.copy(pin, alone.store).get(list(CLIPS))) == CLIPS


def test_a_copy_fails_if_neither_store_has_the_audio(alone, n, tmp_path):
    other = Linked((str(tmp_path / "other"), None), tmp_path, n)
    for each in alone, other:
        each.load(), each.store.pin(n.main, "pin")
    alone.lose_source()
    with pytest.raises(SourceChanged):
        alone.store.copy("pin", other.store)


def test_no_request_can_name_the_branch_of_absorbed_audio(lab, n):
    lab.load(), lab.run("link", "absorb", n.main)
    for use in (
        lab.store.snapshot,
        lab.store.branch,
        lambda name: lab.store.snapshot(name, at=datetime.now(UTC)),
        lambda name: list(lab.store.log(name)),
        lambda name: lab.store.pin(name, n.pin),
        lambda name: lab.store.create_branch(n.fork, name),
        lambda name: lab.store.merge(name, n.main),
        lambda name: lab.store.merge(name, n.main, dry_run=True),
    ):
        with pytest.raises(InvalidInput, match="the store's own"):
            use("/absorbed/")


@pytest.mark.filterwarnings("ignore:the backup lacks")
def test_a_backup_counts_the_links_of_earlier_commits(alone, n, tmp_path):
    alone.load()
    alone.store.branch(n.main).remove(list(CLIPS))
    assert alone.store.backup(tmp_path / "backup").linked == len(CLIPS)
    assert alone.store.check().linked == len(CLIPS)
    assert hedgerow.restore(tmp_path / "backup", tmp_path / "restored").linked == len(CLIPS)
    assert "Absorbed 4 clips" in alone.run("link", "absorb")
    assert alone.store.backup(tmp_path / "backup").linked == alone.store.check().linked == 0


@pytest.mark.filterwarnings("ignore:the backup lacks")
def test_links_that_no_commit_shows_are_not_counted(alone, n, tmp_path):
    alone.load(link=False)
    alone.store.branch(n.main).remove(["large"])
    alone.store.create_branch(n.partly)
    rows = alone.at().scan().read_all()
    alone.store.branch(n.partly).import_rows(rows.select([it for it in rows.column_names if "/" not in it]))
    alone.load("partly"), alone.load("partly"), alone.load("dropped")
    assert alone.store.backup(tmp_path / "backup").linked == alone.store.check().linked == 1 + len(CLIPS)
    alone.store.delete_branch(n.dropped, force=True)
    alone.store.gc()
    assert alone.store.backup(tmp_path / "backup").linked == alone.store.check().linked == 1


@pytest.mark.filterwarnings("ignore:the backup lacks")
@pytest.mark.parametrize("meanwhile", ["absorbed", "collected"])
def test_a_backup_counts_the_links_of_its_own_instant(alone, n, tmp_path, monkeypatch, meanwhile):
    alone.load()
    count = losses.count

    def change():
        if meanwhile == "absorbed":
            return links.absorb(alone.store.session, None, pytest.fail)
        return alone.store.delete_branch(n.main, force=True), alone.store.gc()

    async def late(*args):
        monkeypatch.setattr(losses, "count", count)
        await asyncio.to_thread(change)
        return await count(*args)

    monkeypatch.setattr(losses, "count", late)
    assert [alone.store.backup(tmp_path / "backup").linked for _ in "12"] == [len(CLIPS), 0]


def test_a_review_names_linked_clips_as_stored_ones_and_absorbs_none(alone, n):
    alone.load()
    alone.load("stored", link=False)
    alone.store.create_branch(n.empty)
    alone.lose_source()
    linked, stored = (
        {each.id: each.new["payload"] for each in alone.store.review(name, n.empty).changes() if not each.key}
        for name in (n.main, n.stored)
    )
    assert linked == stored
    assert {id: each["size"] for id, each in linked.items()} == {id: len(it) for id, it in CLIPS.items()}
    assert list(alone.store.review(n.stored, n.main).changes()) == []
    with pytest.raises(SourceChanged):
        alone.at().get(["large"], ["payload"])


def test_a_restricted_ref_takes_the_links_of_its_own_audio_once_they_are_absorbed(alone, n, monkeypatch):
    monkeypatch.setattr(naming, "FRESH_SECONDS", -naming._MARGIN_SECONDS)
    alone.run("restrict", n.own)
    alone.load()
    alone.load("own", link=False)
    with pytest.raises(Unauthorized, match="link absorb"):
        alone.store.merge(n.main, n.own)
    alone.folder.rename(aside := alone.folder.with_name("aside"))
    with pytest.raises(SourceChanged):
        clips(alone.at().scan())  # The restricted bytes have not come to stand for the links.
    aside.rename(alone.folder)
    alone.run("link", "absorb", n.main)
    alone.lose_source()
    assert alone.store.merge(n.main, n.own).added == 0
    assert clips(alone.at("own").scan()) == CLIPS
