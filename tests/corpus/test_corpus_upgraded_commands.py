"""Ordinary commands still work beside the checks that stop doubtful ones."""

from itertools import chain, pairwise

import pytest
from corpora import jsonl, tar, wav, write

from hedgerow import InvalidInput, Store
from hedgerow.corpus import attach_file
from hedgerow.corpus.held import Held
from hedgerow.engine.reading import removed

COMMON_VOICE = "client_id\tpath\tsentence\nc\ta.wav\thi\nc\tb.wav\tho\n"


def supervisions(recording):
    lines = ({"id": id, "recording_id": recording + id, "start": 0.0, "duration": 0.1} for id in "ab")
    return {"s.jsonl": jsonl(*lines)}


@pytest.mark.parametrize("prefix", ["", "en/"])
@pytest.mark.parametrize(
    ("files", "column"),
    [
        ({"validated.tsv": COMMON_VOICE, "clips/a.wav": wav(1), "clips/b.wav": wav(2)}, "path"),
        ({"wav.scp": "a a.wav\nb b.wav\n", "text": "a hi\nb ho\n", "a.wav": wav(1), "b.wav": wav(2)}, "text"),
        ({"x/a.wav": wav(1), "y/b.wav": wav(2)}, "label"),
        (supervisions("r"), "recording_id"),
    ],
)
def test_an_id_column_gives_no_second_id_to_a_clip_of_the_branch(lab, files, column, prefix):
    options = {"id_prefix": prefix, "audio": "s.jsonl" not in files}
    for sample in [*lab.load(files, **options), None]:
        before = lab.rows()
        with pytest.raises(InvalidInput, match="leave out --id-column"):
            lab.load({}, id_column=column, **options)
        assert lab.rows() == before
        lab.store.branch("main").remove([sample] if sample else [])
    for _ in range(2):
        lab.load({}, into="new", id_column=column, **options)
    assert lab.report.unchanged == 2


def test_an_id_column_still_sets_another_corpus_apart(lab):
    lab.load(supervisions("r"), audio=False)
    assert set(lab.load(supervisions("s"), audio=False, id_column="recording_id")) == {"a", "b", "sa", "sb"}


@pytest.mark.parametrize("lost", [[], ["recording"]])
@pytest.mark.parametrize("whole", [False, True])
def test_a_text_correction_beside_its_recording_keeps_the_place(lab, lost, whole):
    table = "id,path,start,end,text\nrecording,recording.wav,0.25,0.5,old\n"
    before = lab.load({"t.csv": table, "recording.wav": wav(0, 1)}, "t.csv", whole_recordings=True)
    lab.store.branch("main").remove(lost)
    after = lab.load({"f.csv": "id,text\nrecording,new\n"}, "f.csv", restore=True, whole_recordings=whole)
    assert after == {"recording": before["recording"] | {"text": "new"}}


@pytest.mark.parametrize(("top", "advised"), [("/gpu/L/", "/gpu/L"), ("./L/", "./L"), ("", "."), ("/", "/")])
def test_the_advised_folder_vouches_for_all_below_it(lab, top, advised):
    names = ["19/198/19-198-0", "26/495/26-495-0"]
    files = {f"L/{name}.wav": wav(n) for n, name in enumerate(names)}
    lab.load(files | {f"L/{name[:-2]}.trans.txt": f"{name[7:]} A\n" for name in names}, "L")
    write(lab.folder, {"k.csv": "path,n\n" + "".join(f"{top}{name}.wav,{name[:2]}\n" for name in names)})
    for strip in "", f"{top}19":
        with pytest.raises(InvalidInput) as refusal:
            attach_file(lab.store, lab.folder / "k.csv", "main", "p", strip_path=strip)
        assert str(refusal.value).endswith(f"--strip-path {advised}")
    attach_file(lab.store, lab.folder / "k.csv", "main", "p", strip_path=advised)
    assert {id: row["p/n"] for id, row in lab.rows().items()} == {"19-198-0": 19, "26-495-0": 26}


@pytest.mark.parametrize(("limits", "most"), [({}, 1), ({"PAGE_SEGMENTS": 7}, 9), ({"PAGE_ROWS": 8}, 9)])
def test_many_small_removals_are_listed_in_few_requests(lab, monkeypatch, limits, most):
    for name, limit in limits.items():
        monkeypatch.setattr(removed, name, limit)
    main, ids = lab.store.create_branch("main"), [f"n{n}" for n in range(50)]
    main.import_rows({"id": ids})
    for id in ids[:40]:
        main.remove([id])
    main.import_rows({"id": ids[:5], "text": ["back"] * 5}, restore=True)
    pages = list(Held(lab.store, "main").all_removed())
    assert {id for page in pages for id in page} == set(ids[5:40])
    assert len(pages) <= most


def test_a_sample_named_like_a_line_of_sums_can_be_corrected(lab):
    lab.load({"t.csv": "id,text,n\ntotal,the word,1\n"}, id_prefix="en/")
    rows = lab.load({"t.csv": "id,n\ntotal,2\nSum,2\n"}, id_prefix="en/", replace=True)
    assert {id: row["n"] for id, row in rows.items()} == {"en/total": 2}


def test_a_supervision_with_no_channel_has_the_first_on_a_rerun(lab):
    line = {"id": "a", "recording_id": "r", "start": 0.0, "duration": 1.0}
    before = lab.load({"s.jsonl": jsonl(line, line | {"id": "b", "channel": 1})}, audio=False)
    assert lab.load({}, audio=False, replace=True) == before


def test_an_id_column_sets_a_corpus_apart_from_a_removed_one(lab):
    lab.load(supervisions("r"), audio=False)
    lab.store.branch("main").remove(["a", "b"])
    assert set(lab.load(supervisions("s"), audio=False, id_column="recording_id")) == {"sa", "sb"}


def test_an_id_column_that_changed_beside_usual_ids_stops_the_import(lab):
    before = lab.load(supervisions("r"), audio=False)
    lines = ({"id": id, "recording_id": "ra", "start": 0.0, "duration": 0.1} for id in "ab")
    with pytest.raises(InvalidInput, match="as 'a'; leave out"):
        lab.load({"s.jsonl": jsonl(*lines)}, audio=False, id_column="recording_id")
    assert lab.rows() == before


def test_a_folder_does_not_vouch_for_one_whose_name_starts_alike(lab):
    lab.load({"L/1-2-0.wav": wav(1), "L/1-2.trans.txt": "1-2-0 A\n"}, "L")
    write(lab.folder, {"k.csv": "path,n\n/x/train2/1-2-0.wav,1\n"})
    with pytest.raises(InvalidInput, match="another corpus's file"):
        attach_file(lab.store, lab.folder / "k.csv", "main", "p", strip_path="/x/train")
    assert attach_file(lab.store, lab.folder / "k.csv", "main", "p", strip_path="/x/train2/").commit


@pytest.mark.parametrize("lost", [[], ["a", "b"]])
def test_a_mistyped_id_column_replaces_nothing(lab, lost):
    lab.load(supervisions("r"), audio=False)
    lab.store.branch("main").remove(lost)
    before = lab.rows()
    with pytest.raises(InvalidInput, match=r"'recordng_id'.* no such column"):
        lab.load(supervisions("s"), audio=False, id_column="recordng_id", replace=True)
    assert lab.rows() == before


@pytest.mark.parametrize("format", ["nemo", "webdataset"])
def test_a_file_that_lacks_the_id_column_stops_the_import(lab, format):
    def file(name, *records):
        if format == "nemo":
            return {f"{name}.jsonl": jsonl(*({"audio_filepath": "x.wav"} | each for each in records))}
        return {f"{name}.tar": tar(*((f"{at}.json", jsonl(each)) for at, each in enumerate(records)))}

    options = {"format": format, "audio": False, "id_column": "name"}
    before = lab.load(file("a", {"n": 1}, {"name": "one"}), **options)
    assert list(before) == ["one"] and lab.report.left_out == 1
    with pytest.raises(InvalidInput, match="names 'name'"):
        lab.load(file("a", {"name": "two"}) | file("b", {"n": 1}), **options)
    assert lab.rows() == before


@pytest.mark.parametrize("value", [None, ""])
def test_an_empty_id_column_matches_no_row(lab, value):
    line = {"id": "a", "recording_id": "r", "start": 0.0, "duration": 1.0, "speaker": value}
    before = lab.load({"s.jsonl": jsonl(line)}, audio=False)
    other = {"s.jsonl": jsonl(line | {"recording_id": "s"})}
    assert lab.load(other, audio=False, id_column="speaker", replace=True) == before
    assert "it has no id" in lab.complaints()


@pytest.mark.parametrize("replace", [False, True])
def test_an_id_column_gives_new_ids_after_a_revert(lab, replace):
    lab.load(supervisions("r"), audio=False)
    lab.store.revert(lab.report.commit, "main")
    for _ in range(2):
        assert set(lab.load({}, audio=False, id_column="recording_id", replace=replace)) == {"ra", "rb"}
        assert not lab.report.left_out


@pytest.mark.parametrize("how", ["removed", "reverted", "restored and reverted"])
@pytest.mark.parametrize("merges", [0, 1, 2])
def test_rows_that_a_merge_took_are_not_asked_about_one_by_one(lab, monkeypatch, how, merges):
    ids = [f"n{n}" for n in range(40)]
    lines = ({"id": id, "recording_id": f"r{id}", "start": 0.0, "duration": 0.1} for id in ids)
    lab.load({"s.jsonl": jsonl(*lines)}, audio=False)
    undone, names = lab.report.commit, ["main", "team", "job"][: merges + 1]
    for target, source in pairwise(names):
        lab.store.create_branch(source, target)
    job = lab.store.branch(names[-1])
    if how != "reverted":
        job.remove(ids)
    if how == "restored and reverted":
        undone = job.import_rows({"id": ids}, restore=True).id
    if how != "removed":
        lab.store.revert(undone, job.name)
    for source, target in pairwise(reversed(names)):
        lab.store.merge(source, target)
    asked, history = [], Store.history
    monkeypatch.setattr(Store, "history", lambda *args: asked.append(1) or history(*args))
    assert Held(lab.store, "main").last_seen(ids, ["recording_id"]).keys() == set(ids)
    assert not asked or how == "restored and reverted"
    assert set(lab.load({}, audio=False, replace=True)) == set(ids if how == "reverted" else ())


def many_clips(lab):
    lines = "".join(f"c\t{n}.wav\tsay {n}\n" for n in range(20))
    clips = {f"clips/{n}.wav": wav(n) for n in range(20)}
    lab.load({"validated.tsv": "client_id\tpath\tsentence\n" + lines} | clips)
    return [commit for commit in lab.store.log("main") if commit.added][-1].id


@pytest.mark.parametrize("reverted_on", ["main", "team"])
@pytest.mark.parametrize("through", ["main", "team"])
def test_a_removal_that_is_merged_after_a_revert_keeps_its_row_out(lab, reverted_on, through):
    first = many_clips(lab)
    lab.store.create_branch("team", "main")
    lab.store.create_branch("job", "main").remove(["3"])
    lab.store.revert(first, reverted_on)
    lab.store.merge("job", through)
    lab.store.merge("team", "main")
    assert list(Held(lab.store, "main").removed_payloads(map(str, range(20)))) == ["3"]
    assert set(lab.load({}, replace=True)) == {str(n) for n in range(20) if n != 3}
    assert [problem.id for problem in lab.report.problems] == ["3"]


@pytest.mark.parametrize("where", ["main", "job", "job of two writes", "large job", "unmerged job"])
def test_a_row_that_is_removed_after_its_revert_stays_out(lab, monkeypatch, where):
    if where == "large job":
        monkeypatch.setattr("hedgerow.engine.merging.bulk.LEAST_SEGMENTS", 1)
    lab.store.revert(many_clips(lab), "main")
    branch = lab.store.branch("main") if where == "main" else lab.store.create_branch("job", "main")
    commit = branch.remove(["3", "5"])
    assert (commit.removed, commit.unchanged) == (0, 2)
    if where in ("job of two writes", "large job"):
        branch.remove(["5"])
    if where not in ("main", "unmerged job"):
        lab.store.merge("job", "main")
        lab.store.delete_branch("job")
    assert lab.store.check().findings == []
    out = () if where == "unmerged job" else (3, 5)
    assert set(lab.load({}, replace=True)) == {str(n) for n in range(20) if n not in out}


@pytest.mark.parametrize("where", ["main", "merge", "job", "subset"])
def test_the_removal_of_a_reverted_row_lasts_while_it_stands(lab, where):
    store, branch = lab.store, "main" if where in ("main", "merge") else "job"
    store.revert(many_clips(lab), "main")
    store.branch("main").import_rows({"id": ["other"]})
    store.branch("main").remove(["5"])
    if where == "merge":
        store.create_branch("job", "main").remove(["3"])
    last = store.merge("job", "main") if where == "merge" else store.branch("main").remove(["3"])
    if branch == "job":
        store.create_branch(
            "job", store.pin("main", "v1", where="id != ''" if where == "subset" else None).id
        )
    for stands in False, True, False:
        last = store.revert(last.id, branch)
        if where == "job":
            store.merge("job", "main")
        withdrawn = Held(store, "job" if where == "subset" else "main").withdrawn(["3", "4", "5"])
        assert set(withdrawn) == ({"3", "5"} if stands else {"5"})
    rows = lab.load({}, into="job" if where == "subset" else "main", replace=True)
    assert "3" in rows and "5" not in rows


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("steps", ["remove", "remove revert", "revert remove"])
@pytest.mark.parametrize("how", ["import", "list"])
def test_a_clip_that_was_withdrawn_before_a_subset_stays_out_of_its_branches(lab, steps, depth, how):
    first, store, head = many_clips(lab), lab.store, "main"
    store.branch("main").import_rows({"id": ["other"]})
    for step in steps.split():
        store.revert(first, "main") if step == "revert" else store.branch("main").remove(["3"])
    store.create_branch("whole", "main")
    for level in range(depth):
        head = store.pin(head, f"part {level}", where="id != ''").id
    store.create_branch("team", head)
    if how == "list":
        listed = [sorted(chain(*Held(store, each).all_removed())) for each in ("team", "whole")]
        assert "3" in listed[0] and listed[0] == listed[1]
    else:
        rows = [set(lab.load({}, into=each, replace=True)) for each in ("team", "whole")]
        assert rows[0] == rows[1] and len(rows[0]) == 20 and "3" not in rows[0]
