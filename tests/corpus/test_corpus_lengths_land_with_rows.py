"""A clip and its length land in one commit, so no kill or revert parts them."""

import random
from contextlib import suppress

import pytest
from corpora import Lab, encode, jsonl, ramp, wav, write

from hedgerow import Conflict, InvalidInput, NotFound, OpIdReused
from hedgerow.corpus import import_corpus, writes
from hedgerow.service.messages import ImportRows

KEY = "import/duration"


@pytest.fixture
def load(store, tmp_path):
    write(tmp_path / "corpus", {"r.wav": wav(0, 4), "s.wav": wav(1, 1)})

    def load(table, into, name="t.csv", **options):
        return import_corpus(store, write(tmp_path / "corpus", {name: table}) / name, into, **options)

    return load


def rows(store, ref):
    found = store.snapshot(ref).scan().read_all().to_pylist()
    return {row["id"]: {name: cell for name, cell in row.items() if cell is not None} for row in found}


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("line", ["a,r.wav,1,3.5", "a,s.wav,,", "new,r.wav,0.5,1"])
def test_the_revert_of_a_correction_undoes_all_of_it(store, n, load, whole, line):
    load("id,wav\na,r.wav\n", n.main)
    store.branch(n.main).attach("p", {"id": ["a"], "f0": [1.0]})
    before = rows(store, n.main)
    report = load(f"id,wav,start,end\n{line}\n", n.main, replace=True, whole_recordings=whole)
    after = rows(store, n.main)
    assert (report.added, report.unchanged) == (1, 0) and all(KEY in row for row in after.values())
    undo = store.revert(report.commit, n.main)
    assert rows(store, n.main) == before != after
    store.revert(undo.id, n.main)
    assert rows(store, n.main) == after


def test_so_does_that_of_a_first_import(store, n, load):
    store.revert(load(jsonl({"audio_filepath": "r.wav", "duration": 4}), n.main, "m.json").commit, n.main)
    assert rows(store, n.main) == {}


def test_the_corrected_rerun_of_a_reverted_job_has_its_lengths_and_replaces_nothing(store, n, load):
    store.create_branch(n.main)
    store.protect(n.main)
    for text, job in ("helo", n.job), ("hello", n.rerun):
        store.create_branch(job, n.main)
        assert load(f"id,wav,text\na,r.wav,{text}\n", job).notes == []
        merge = store.merge(job, n.main)
        assert (rows(store, n.main)["a"]["text"], rows(store, n.main)["a"].get(KEY)) == (text, 4)
        store.revert(merge.id, n.main)
        assert rows(store, n.main) == {}


def test_a_revert_takes_back_what_someone_attached_under_the_importers_name(store, n, load):
    store.create_branch(n.main)
    job = store.create_branch(n.job, n.main)
    load("id,wav,text\na,r.wav,helo\n", n.job)
    job.attach("import", {"id": ["a"], "duration": [99.0], "note": ["junk"]}, replace=True)
    store.revert(store.merge(n.job, n.main).id, n.main)
    load("id,wav,text\na,r.wav,hello\n", n.main)
    assert "import/note" not in rows(store, n.main)["a"]
    assert rows(store, n.main)["a"][KEY] == 4


def test_a_corrected_rerun_records_its_own_time_columns(store, n, load):
    store.revert(load("id,wav,s,e\na,r.wav,0.5,1\n", n.main, time_columns=["s", "e"]).commit, n.main)
    load("id,wav,b,f\na,r.wav,0.5,1\n", n.main, time_columns=["b", "f"])
    assert rows(store, n.main)["a"]["import/time_columns"] == "b,f"


def test_a_length_that_was_attached_stays_reverted_until_it_is_measured(store, n, load):
    """Release 0.6.0 attached its lengths too."""
    store.create_branch(n.main)
    job, row = store.create_branch(n.job, n.main), {"id": ["a"], "payload": [wav(0, 4)]}
    job.import_rows(row | {"text": ["helo"]})
    job.attach("import", {"id": ["a"], "duration": [4.0]})
    store.revert(store.merge(n.job, n.main).id, n.main)
    store.create_branch(n.plain, n.main).import_rows(row | {"text": ["hello"]})
    assert KEY not in rows(store, n.plain)["a"]
    assert load("id,wav,text\na,r.wav,hello\n", n.main).notes == []
    assert rows(store, n.main)["a"][KEY] == 4


@pytest.mark.parametrize("size", [10, 6 << 20])
def test_an_op_id_stands_for_its_lengths_too(store, n, size):
    main, request = store.create_branch(n.main), ImportRows(n.main, is_measured=True, op_id=n.op, author="")
    row = {"id": ["a"], "payload": [bytes(size)], KEY: [1.0], f"{KEY} supersedes": [False]}
    assert main._write(request, row) == main._write(request, row)
    with pytest.raises(OpIdReused):
        main._write(request, row | {KEY: [2.0]})


def test_a_restore_on_a_protected_trunk_brings_the_length_and_the_keys(store, n, load):
    load(table := "id,wav\na,r.wav\nb,s.wav\n", n.main)
    store.branch(n.main).attach("p", {"id": ["a"], "f0": [1.0]})
    before = rows(store, n.main)
    store.branch(n.main).remove(["a"])
    store.protect(n.main)
    store.create_branch(n.job, n.main)
    assert [problem.id for problem in load(table, n.job, replace=True).problems] == ["a"]
    assert load(table, n.job, restore=True).added == 2  # the row and its key
    store.merge(n.job, n.main)
    assert rows(store, n.main) == before


def test_every_commit_has_the_lengths_of_its_rows(store, n, tmp_path, monkeypatch):
    monkeypatch.setattr(writes, "BATCH_BYTES", 5 << 20)  # enough to be sent in parts
    write(tmp_path / "clips", {f"{at}.wav": encode(ramp(100, at)) for at in range(9)})
    assert import_corpus(store, tmp_path / "clips", n.main).added == 9
    snapshots = [each for commit in store.log(n.main) if (each := store.snapshot(commit.id)).count()]
    assert len(snapshots) > 1
    assert all(each.count(where=f"field('{KEY}') == 100") == each.count() for each in snapshots)


def test_jobs_that_overlap_merge_and_a_refused_row_gets_no_length(store, n, load):
    store.create_branch(n.main).import_rows({"id": ["c"], "payload": [b"other"]})
    for job, lines in (n.one, "a,r.wav\nc,r.wav\n"), (n.two, "b,s.wav\na,r.wav\n"):
        store.create_branch(job, n.main)
        load(f"id,wav\n{lines}", job)
    store.merge(n.one, n.main), store.merge(n.two, n.main)
    assert {id: row.get(KEY) for id, row in rows(store, n.main).items()} == {"a": 4, "b": 1, "c": None}


@pytest.mark.parametrize("keys", [{KEY: [1.0]}, {KEY: [1.0], f"{KEY} supersedes": [1]}, {"p/f0": [1.0]}])
def test_a_request_with_other_keys_is_refused(store, n, keys):
    main = store.create_branch(n.main)
    with pytest.raises(InvalidInput):
        main._write(ImportRows(n.main, is_measured=True, op_id=n.op, author=""), {"id": ["a"]} | keys)


@pytest.mark.parametrize("seed", [*range(3), 34])
def test_no_history_leaves_a_clip_without_its_length(tmp_path, seed):
    lab, rng, commits = Lab(tmp_path), random.Random(seed), []
    lab.load({"t.csv": "id,wav\nz,r.wav\n", "r.wav": wav(0, 2)}, "t.csv")
    store = lab.store
    store.create_branch("job", "main")
    for _ in range(40):
        here, there = rng.sample(["main", "job"], 2)
        ids, step = rng.sample("abc", 2), rng.choice(["import", "import", "remove", "revert", "merge"])
        with suppress(Conflict, InvalidInput, NotFound):
            if step == "import":
                lines = (f"{id},r.wav,0.5,{rng.choice([1, 2])},{rng.choice('xy')}\n" for id in ids)
                options = {each: rng.random() < 0.5 for each in ("replace", "restore", "whole_recordings")}
                lab.load({"t.csv": "id,wav,start,end,text\n" + "".join(lines)}, "t.csv", here, **options)
            elif step == "remove":
                store.branch(here).remove(ids[:1])
            elif step == "revert" and commits:
                store.revert(rng.choice(commits[-4:]), here)
            else:
                store.merge(there, here, prefer=rng.choice([None, "into", "source"]))
            commits.append(store.snapshot(here).id)
        assert all(row.get(KEY) == row.get("end", 2.5) - 0.5 for row in rows(store, here).values())
    assert store.check().findings == []
