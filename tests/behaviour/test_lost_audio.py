"""An import that offers a payload promises that audio, whatever has happened to the copy that the store had."""

import os
import tarfile
from pathlib import Path

import pytest
from lab import scan, table
from test_large_payloads import CLIP, as_format_2, clips, sent, with_text  # noqa: F401

import hedgerow
from hedgerow import InvalidInput
from hedgerow.cluster import local
from hedgerow.engine.merging import bulk
from hedgerow.format import payloads
from hedgerow.storage import copies


def holders(folder, clip):
    files = (path for path in Path(folder).glob("**/objects/0*/*") if path.is_file())
    return [path for path in files if clip[100:132] in path.read_bytes()]


def harm(paths, clip, how):
    assert paths
    for path in paths:
        data = bytearray(path.read_bytes())
        at = {"clip": data.index(clip[100:132]), "start": 20, "end": -9}.get(how)
        if at is not None:
            data[at] ^= 1
        path.unlink() if how == "gone" else path.write_bytes(data[:1000] if how == "cut" else data)


@pytest.fixture
def own(tmp_path):
    return hedgerow.connect(tmp_path, timeout=5)


@pytest.mark.parametrize("how", ["clip", "start", "end", "cut", "gone"])
@pytest.mark.parametrize("shape", [(3, CLIP), (80, CLIP), (1, 9 << 20)], ids=["few", "parts", "long"])
@pytest.mark.parametrize("branch", ["main", "other"])
def test_importing_the_clips_again_heals_them(own, tmp_path, how, shape, branch):
    own.create_branch("main").import_rows(rows := clips(*shape))
    digest = own.pin("main", "run").digest()
    harm(holders(tmp_path, clip := rows["payload"][0].as_py()), clip, how)

    own.create_branch(branch, exist_ok=True).import_rows(rows.take(list(reversed(range(len(rows))))))

    assert scan(own, branch).sort_by("id").equals(rows.sort_by("id"))
    assert own.snapshot("run").digest() == digest
    assert own.check().findings == []


def test_only_what_fails_is_sent_again(own, tmp_path, sent):  # noqa: F811
    own.create_branch("main").import_rows(rows := clips(100))
    harm(holders(tmp_path, clip := rows["payload"][0].as_py()), clip, "gone")
    sent.clear()

    assert own.branch("main").import_rows(rows).unchanged == 100

    assert sent == [payloads.PART_BYTES]


def test_one_clip_heals_its_own_damage_in_a_part_of_0_5_0(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "format/fixtures/v3-audio.tar.gz") as packed:
        packed.extractall(tmp_path, filter="data")
    old = hedgerow.connect(tmp_path / "store", timeout=5)
    rows = old.snapshot("main").get(["clip"], ["id", "payload"])
    clip = rows["payload"][0].as_py()
    harm(
        [it for it in holders(tmp_path / "store", clip) if 0 < it.stat().st_size - len(clip) < 2000],
        clip,
        "clip",
    )

    old.branch("main").import_rows(rows)

    assert old.snapshot("speech").scan(["id", "payload"]).read_all().equals(rows)
    assert old.check().findings == []


def test_a_row_whose_audio_cannot_be_healed_is_refused_until_it_is_removed(own, tmp_path):
    main = own.create_branch("main")
    head = main.import_rows(rows := clips(3)).id
    harm(holders(tmp_path, clip := rows["payload"][0].as_py()), clip, "gone")

    with pytest.raises(InvalidInput, match=r"audio of 'c0'.* is lost"):
        main.import_rows(rows[:1])

    assert own.snapshot("main").id == head
    main.import_rows(table(["new"], payload=[clip]))
    main.remove(["c0"])
    main.import_rows(rows[:1], restore=True)
    assert own.snapshot("main").get(["new", "c0"])["payload"].to_pylist() == [clip, clip]


def test_so_is_a_corrected_row_of_format_2(own, tmp_path, monkeypatch):
    main, rows = own.create_branch("main"), clips(2)
    as_format_2(monkeypatch, lambda: main.import_rows(rows))
    main.import_rows(with_text(rows.select(["id"]), "corrected"), replace=True)
    harm(holders(tmp_path, clip := rows["payload"][0].as_py()), clip, "clip")

    with pytest.raises(InvalidInput, match="is lost"):
        main.import_rows(with_text(rows, "corrected"))


def test_a_part_that_no_row_names_is_verified_too(own, tmp_path):
    own.create_branch("dead").import_rows(rows := clips(2))
    own.delete_branch("dead", force=True)
    harm(holders(tmp_path, clip := rows["payload"][1].as_py()), clip, "clip")
    own.check()

    own.create_branch("main").import_rows(rows[1:])

    assert scan(own, "main").equals(rows[1:])


def test_new_audio_merges_and_corrections_read_nothing_back(own, monkeypatch):
    verified, verify = [], copies.verify_copies
    monkeypatch.setattr(
        copies, "verify_copies", lambda it, names: verified.extend(names) or verify(it, names)
    )
    own.create_branch("main")
    work = own.create_branch("work")

    work.import_rows(rows := clips(80))
    work.import_rows(with_text(rows.select(["id"]), "corrected"), replace=True)
    own.revert(own.merge("work", "main").id, "main")
    assert verified == []

    work.import_rows(with_text(rows, "corrected"))
    assert len(verified) == len(set(verified)) == 3


@pytest.mark.parametrize("copies_harmed", [2, 3])
def test_a_cluster_has_a_majority_of_copies_when_it_acknowledges(tmp_path, copies_harmed):
    cluster = local.up(tmp_path, 3, cores=1)
    try:
        store, clip = hedgerow.connect(cluster["url"], cluster["token"]), os.urandom(3 << 20)
        store.create_branch("main").import_rows(rows := table("a", payload=[clip]))
        while len(paths := holders(tmp_path, clip)) < 3:
            store.check()
        good = paths[0].read_bytes()
        harm(paths[:copies_harmed], clip, "clip")

        assert store.branch("main").import_rows(rows).unchanged == 1

        assert sum(path.read_bytes() == good for path in paths) >= 2
    finally:
        local.down(tmp_path)


@pytest.fixture
def lost_clip(own, tmp_path):
    """One of the trunk's rows, whose part is lost and had others too."""
    own.create_branch("main").import_rows(rows := clips(3))
    harm(holders(tmp_path, clip := rows["payload"][0].as_py()), clip, "gone")
    return rows[:1]


def audio_of(folder, ref):
    """As a new process reads it."""
    return hedgerow.connect(folder, timeout=1).snapshot(ref).get(["c0"]).to_pylist()[0]


@pytest.mark.parametrize("in_bulk", [False, True])
@pytest.mark.parametrize("way", ["up", "down", "after a removal"])
def test_a_merge_brings_intact_audio_for_a_lost_copy(own, tmp_path, monkeypatch, lost_clip, way, in_bulk):
    monkeypatch.setattr(bulk, "is_worthwhile", lambda _: in_bulk)
    own.branch("main").attach("p", table(["c0"], old=[1]))
    job = own.create_branch("job", source="main" if way == "after a removal" else None)
    if way == "after a removal":
        job.remove(["c0"])
    job.import_rows(lost_clip, restore=way == "after a removal")
    job.attach("p", table(["c0"], new=[2]))
    source, into = ("main", "job") if way == "down" else ("job", "main")

    merge = own.merge(source, into)
    own.delete_branch(source, force=True)

    assert (merge.added, merge.removed, merge.suppressed) == (3 if way == "down" else 1, 0, 0)
    assert audio_of(tmp_path, into) == lost_clip.to_pylist()[0] | {"p/old": 1, "p/new": 2}
    assert len(own.snapshot(into)) == 3


@pytest.mark.parametrize("corrected_on", ["main", "stale"])
def test_a_correction_that_names_the_lost_copy_gets_the_intact_one(own, tmp_path, lost_clip, corrected_on):
    own.create_branch("stale", "main")
    own.branch(corrected_on).import_rows(table(["c0"], text=["corrected"]), replace=True)
    own.create_branch("job", source=None).import_rows(lost_clip)

    merges = [own.merge(source, "main") for source in ("job", "stale", "job")]
    own.merge("main", "stale")

    assert [each.added for each in merges] == [0, corrected_on == "stale", 0]
    for ref in "main", "stale":
        assert audio_of(tmp_path, ref) == with_text(lost_clip, "corrected").to_pylist()[0]


def test_reverting_the_merge_keeps_the_row_and_its_intact_audio(own, tmp_path, lost_clip):
    own.create_branch("job", source=None).import_rows(lost_clip)
    before = own.snapshot("main").id

    revert = own.revert(own.merge("job", "main").id, "main")

    assert (revert.added, revert.removed, len(own.diff(before, "main").read_all())) == (0, 0, 0)
    assert audio_of(tmp_path, "main") == lost_clip.to_pylist()[0]


@pytest.mark.parametrize("into", ["main", "job"])
@pytest.mark.parametrize("remover", ["main", "job"])
def test_a_mend_does_not_change_what_a_later_merge_suppresses(own, tmp_path, lost_clip, into, remover):
    """As for a sound row, the target keeps its own copy, which is news to a fork of the other branch."""
    own.create_branch("job", source=None).import_rows(lost_clip)
    for name in "main", "job":
        own.branch(name).import_rows(table(["sound"]))
    own.create_branch("removal", remover)
    own.merge("job" if into == "main" else "main", into)
    own.branch("removal").remove(["c0", "sound"])

    assert own.merge(into, "removal").suppressed == 2 * (into != remover)


def test_two_merges_replace_a_lost_clip(own, lost_clip):
    own.create_branch("removal", "main").remove(["c0"])
    own.merge("removal", "main")
    own.create_branch("job", "main").import_rows(lost_clip, restore=True)
    own.merge("job", "main")

    assert own.snapshot("main").get(["c0"]).equals(lost_clip)


@pytest.mark.parametrize("reverts", [1, 3])
def test_reverting_a_correction_keeps_the_audio_that_was_mended_since(own, tmp_path, lost_clip, reverts):
    main = own.branch("main")
    main.attach("p", table(["c0"], old=[1]))
    commit = main.import_rows(table(["c0"], text=["wrong"]), replace=True)
    own.create_branch("job", source=None).import_rows(lost_clip)
    own.merge("job", "main")

    for _ in range(reverts):
        commit = own.revert(commit.id, "main")
        assert (commit.added, commit.removed) == (1, 0)

    assert audio_of(tmp_path, "main") == lost_clip.to_pylist()[0] | {"p/old": 1}


@pytest.mark.parametrize("reverts", [1, 2])
def test_a_reverted_merge_that_only_mended_refuses_its_source(own, lost_clip, reverts):
    (job := own.create_branch("job", source=None)).import_rows(lost_clip)
    merge = own.merge("job", "main")
    job.import_rows(table(["new"]))
    first, *_ = [own.revert(merge.id, "main") for _ in range(reverts)]

    with pytest.raises(hedgerow.Conflict, match=first.id):
        own.merge("job", "main")

    own.revert(first.id, "main")
    assert own.merge("job", "main").added == 1
