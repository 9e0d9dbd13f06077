"""From a disk or a bucket, with a read failed or a source swapped, an import gives the same rows or fails."""

import itertools
import os
import random
import tarfile
from io import BytesIO

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corpora import Lab, jsonl, parquet, tar, wav, write
from simulated_sources import Bucket, Disk
from test_corpus_dumps import AUDIO, CORPORA

from hedgerow import HedgerowError, InvalidInput, SourceChanged
from hedgerow.corpus import import_corpus, mirror, payloads, shelf

A, B = wav(1), wav(2)
LINE = {"audio_filepath": "a.wav", "duration": 0.1, "shard_id": 0}
BOTH = tar(("a.wav", A), ("b.wav", B))
CASES = {name: files | AUDIO for name, files in CORPORA.items()} | {
    "samples": {"t.csv": "ID,duration,wav,start,stop\na,0.5,r.wav,800,4800\nb,0.5,r.wav,8000,12000\n"}
    | AUDIO,
    "shard": {"w.tar": tar(("a.wav", A), ("a.txt", "1"), ("b.wav", B), ("b.txt", "2"))},
    "table of a tar": {"t.csv": "id,path\na,a.wav\nb,b.wav\n", "clips.tar": BOTH},
    "kaldi above": {"data/train/wav.scp": "a wav/a.wav\nb all.ark:2\n", "wav/a.wav": A, "all.ark": b"b " + B},
    "list above": {"lists/t.txt": "wav/a.wav|hi\n", "wav/a.wav": A, "lists/other/wav/a.wav": B},
    "stm above": {"stm/t.stm": "a 1 x 0.01 0.05 hi\n", "sph/a.wav": A},
    "nemo above": {"sharded/m.json": jsonl(LINE, LINE | {"audio_filepath": "b.wav"}), "audio_0.tar": BOTH},
    "namesake": {"m/t.csv": "id,path\nutt,../clean/utt_1.wav\n", "clean/utt_1.wav": A, "m/noisy/utt.wav": B},
    "beside a shard": {
        "t.parquet": parquet(id=["a", "b"], path=["a.wav", "x/b.wav"]),
        "a.wav": A,
        "y/x/b.wav": B,
    },
}


@pytest.fixture
def plain(tmp_path):
    return Lab(tmp_path)


@pytest.fixture(params=[Disk, Bucket])
def source(request, monkeypatch, tmp_path):
    monkeypatch.setattr(mirror, "_PAGE", Bucket.page, raising=False)
    monkeypatch.setattr(payloads, "_STEP_BYTES", 16_022, raising=False)  # half of r.wav
    return request.param(monkeypatch, tmp_path)


@pytest.fixture
def bucket(monkeypatch):
    return Bucket(monkeypatch)


def attempt(lab, source, path, into, **options):
    """The branch's rows, and whether the import claimed success."""
    lab.store.create_branch(into, exist_ok=True)
    try:
        lab.report = import_corpus(lab.store, f"{source.root}/{path}", into, jobs=1, **options)
    except (HedgerowError, OSError):  # as the command line does
        return lab.rows(into), False
    finally:
        source.before = lambda what: None
    return lab.rows(into), not lab.report.left_out


def failing(first, times, status, ending=""):
    count = itertools.count()
    return lambda what: status * (what.endswith(ending) and first <= next(count) < first + times)


def swapped(name, data):
    """Another version, of the same size. Of two recordings that a manifest names, one stays."""
    if name.endswith(".tar"):
        with tarfile.open(fileobj=BytesIO(data)) as old:
            return tar(*((each.name, old.extractfile(each).read()) for each in reversed(old.getmembers())))
    return data[:50] + data[:49:-1] if name.endswith((".wav", ".ark")) and name != "s.wav" else data


@pytest.mark.parametrize("case", CASES)
def test_any_fault_gives_the_same_rows_or_a_failure(plain, source, case):
    files, draw, reads = CASES[case], random.Random(case), []
    path, others = next(iter(files)), {name: swapped(name, data) for name, data in files.items()}
    right, later = (plain.load(each, path, name) for name, each in {"old": files, "new": others}.items())
    source.put(files)
    source.before = reads.append
    assert attempt(plain, source, path, "sound") == (right, True)
    for at in draw.sample(range(len(reads)), min(len(reads), 5)):
        source.before = failing(at, draw.choice([1, 2]), draw.choice([200 if "?" in reads[at] else 503, 403]))
        rows, is_done = attempt(plain, source, path, f"failed-{at}")
        assert rows == right or not is_done, reads[at]
        assert all(row.get("payload") == right[id].get("payload") for id, row in rows.items()), reads[at]
    for at in draw.sample(range(len(reads))[-8:], 2):
        source.put(files)
        source.before = lambda what, due=failing(at, 1, 1): due(what) and source.put(others)  # noqa: B008
        rows, is_done = attempt(plain, source, path, f"swapped-{at}")
        assert rows in (right, later) or not is_done, reads[at]
        assert any(all(row == each.get(id) for id, row in rows.items()) for each in (right, later)), reads[at]


@pytest.mark.parametrize("status", [403, 503])
@pytest.mark.parametrize("whole", [False, True])
def test_a_recording_that_could_not_be_measured_gives_no_part(plain, source, status, whole):
    right = plain.load(CASES["samples"], "t.csv", whole_recordings=whole)
    source.put(CASES["samples"])
    for at in range(3):
        source.before = failing(at, 1 if status == 403 else 2, status, "r.wav")
        rows, is_done = attempt(plain, source, "t.csv", f"try-{at}", whole_recordings=whole)
        assert rows == right if is_done else all(row == right[id] for id, row in rows.items())


@pytest.mark.parametrize(("status", "times"), [(403, 1), (404, 1), (503, 2)])
def test_a_clip_that_could_not_be_compared_does_not_come_back(plain, bucket, status, times):
    bucket.put({"ann/a.wav": A})
    assert attempt(plain, bucket, "ann", "main")[1]
    plain.store.branch("main").remove(["a.wav"])
    bucket.before = failing(0, times, status, "a.wav")
    assert attempt(plain, bucket, "", "main") == ({}, False)


def test_a_passing_fault_is_tried_again(plain, source):
    source.put(CASES["samples"])
    source.before = failing(0, 1, 503, "r.wav")
    assert attempt(plain, source, "t.csv", "main")[1]


@pytest.mark.parametrize("case", ["shard", "table of a tar", "shar"])
def test_a_tar_that_is_replaced_after_the_first_pass_stops_the_import(lab, source, case):
    source.put(files := CASES[case])
    others = {name: swapped(name, data) for name, data in files.items() if name.endswith(".tar")}
    with pytest.raises(SourceChanged, match=rf"{source.root}/[\w.]+tar changed while it was read"):
        import_corpus(
            lab.store, f"{source.root}/{next(iter(files))}", "main", on_progress=lambda _: source.put(others)
        )
    assert lab.rows() == {}


def test_an_error_page_does_not_end_a_listing(plain, bucket):
    bucket.put({f"{n}.wav": wav(n) for n in range(5)})
    bucket.before = failing(1, 1, 200)
    assert len(attempt(plain, bucket, "", "main")[0]) == 5
    bucket.before = failing(1, 2, 200)
    assert attempt(plain, bucket, "", "other") == ({}, False)


@pytest.mark.parametrize("path", ["wav/a.wav", "../../../wav/a.wav"])
def test_a_manifest_in_a_bucket_gets_no_local_file(plain, bucket, tmp_path, monkeypatch, path):
    monkeypatch.chdir(write(tmp_path, {"wav/a.wav": B}))
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    bucket.put({"wav.scp": f"a {path}\n"})
    assert attempt(plain, bucket, "", "main") == ({}, False)


@pytest.mark.parametrize("may_list", [False, True])
def test_a_url_does_not_give_way_to_a_local_namesake(plain, bucket, monkeypatch, may_list):
    monkeypatch.setattr("hedgerow.client.admin.links.places", lambda _: {"lab": bucket.root})
    bucket.put({"mic1.wav": A})
    bucket.before = lambda what: 403 * ("?" in what and not may_list)
    files = {"t.csv": f"id,path\nutt,{bucket.root}/mic1.wav\n", "noisy/utt.wav": B}
    assert plain.load(files, "t.csv")["utt"]["payload"] == A


def test_a_policy_that_lists_only_the_corpus_is_enough(plain, bucket):
    bucket.put(
        {"k/wav.scp": "a wav/a.wav\n", "k/wav/a.wav": A, "p/t.parquet": parquet(id=["b"], payload=[B])}
    )
    for name in "kp":
        bucket.before = lambda what, name=name: 403 * ("?" in what and f"prefix=c/{name}/" not in what)
        assert attempt(plain, bucket, name, "main", skip=["_delta_log"] * (name == "p"))[1]


@pytest.mark.parametrize(
    ("mark", "named"),
    [
        ("_delta_log/0.json", "split=a"),
        (".hoodie/hoodie.properties", "split=a"),
        ("metadata/v1.metadata.json", "split=a"),
        ("split=a/.export.unfinished", "split=a/t.parquet"),
    ],
)
def test_a_mark_outside_what_is_named_is_seen(plain, bucket, mark, named):
    bucket.put({mark: "{}", "split=a/t.parquet": parquet(id=["a"], payload=[A])})
    with pytest.raises(InvalidInput, match=r"deleted rows|has not finished"):
        import_corpus(plain.store, f"{bucket.root}/{named}", "main")


@pytest.mark.parametrize("key", ["あ" * 90 + ".wav", "x" * 300 + "/b.wav", "x" * 300 + ".txt", "d.wav"])
def test_a_key_that_can_be_no_path_is_reported_alone(plain, bucket, key):
    bucket.put({"d.wav/a.wav": A, key: B})
    assert list(attempt(plain, bucket, "", "main")[0]) == ["d.wav/a.wav"]
    assert [each.file for each in plain.report.problems] == [f"{bucket.root}/{key}"]


@pytest.mark.parametrize(("order", "times"), [(sorted, 1), (list, 2)])
def test_the_parts_of_a_recording_share_one_copy_of_it(plain, bucket, monkeypatch, order, times):
    monkeypatch.setattr(shelf, "RECENT_FILES", 3 if times == 1 else 1)
    monkeypatch.setattr(shelf, "RECENT_BYTES", 1 << 20)
    monkeypatch.setattr(shelf, "_WORTH_KEEPING_BYTES", 0)
    lines = order(f"{n % 3}.wav,{n / 100},{n / 100 + 0.1}\n" for n in range(150))
    bucket.put({"t.csv": "wav,start,end\n" + "".join(lines)} | {f"{n}.wav": wav(n, 2) for n in range(3)})
    bucket.before = (reads := []).append
    assert len(attempt(plain, bucket, "", "main")[0]) == 150
    assert sum(each.endswith(".wav") for each in reads) <= (3 if times == 1 else 15)


def test_a_command_is_run_again_by_the_next_import(plain):
    files = {"t.csv": f"id,wav,start_sample,end_sample\na,cat {plain.folder}/r.bin |,0,800\n"}
    for name, data in ("one", A), ("two", wav(2, 0.05)[:24] + (4000).to_bytes(4, "little") + B[28:]):
        assert plain.load(files | {"r.bin": data}, "t.csv", name, run_commands=True)["a"]["payload"] == data


@pytest.mark.parametrize(
    ("mark", "named", "forbidden"),
    [
        ("_delta_log/_last_checkpoint", "ab", "_delta_log"),
        ("_delta_log/7.json", "split=a", "_delta_log"),
        (".hoodie/hoodie.properties", "2020", ".hoodie"),
        ("metadata/version-hint.text", "data", "metadata"),
    ],
)
@pytest.mark.parametrize("is_own_name", [False, True])
def test_a_log_that_may_not_be_listed_is_not_taken_for_none(
    plain, source, mark, named, forbidden, is_own_name
):
    source.put({mark: "{}", f"{named}/t.parquet": parquet(id=["a"], payload=[A])})
    source.before = lambda what: 403 * what.rstrip("/").endswith(f"c/{forbidden}")
    with pytest.raises(InvalidInput, match=f"{forbidden} may not be listed.*--skip _delta_log"):
        import_corpus(plain.store, f"{source.root}/{named}", "main")
    assert attempt(plain, source, named, "main", skip=[forbidden if is_own_name else "_delta_log"])[1]


@pytest.mark.parametrize("case", ["shard", "table of a tar", "samples"])
@pytest.mark.parametrize("silent", ["always", "listings", "reads", "later reads"])
def test_a_server_must_send_etags(plain, bucket, case, silent):
    def before(what):
        is_silent = {"always": True, "listings": "?" in what, "reads": "?" not in what}.get(silent, started)
        bucket.signs = (lambda data: {"last-modified": "today"}) if is_silent else signs

    signs, started, bucket.before = bucket.signs, [], before
    bucket.put(CASES[case])
    with pytest.raises(SourceChanged, match=f"{bucket.root}.* sends no ETag"):
        import_corpus(
            plain.store, f"{bucket.root}/{next(iter(CASES[case]))}", "main", on_progress=started.append
        )
    assert not started or plain.rows() == {}


@pytest.mark.parametrize("how", ["cp -p", "chmod"])
@pytest.mark.parametrize(
    ("case", "file"), [("shard", "w.tar"), ("table of a tar", "clips.tar"), ("samples", "r.wav")]
)
def test_any_change_of_a_files_ctime_stops_the_import(lab, case, file, how):
    def change(_):
        while path.stat().st_ctime_ns == first.st_ctime_ns:  # The kernel's clock moves in ticks.
            if how == "cp -p":
                with path.open("r+b") as opened:
                    opened.write(swapped(file, CASES[case][file]))
                os.utime(path, ns=(first.st_atime_ns, first.st_mtime_ns))
            else:
                path.chmod(0o644)

    first = (path := write(lab.folder, CASES[case]) / file).stat()
    with pytest.raises(SourceChanged, match=f"{file} changed while it was read"):
        lab.load({}, next(iter(CASES[case])), on_progress=change)
    assert lab.rows() == {}
    assert lab.load({}, next(iter(CASES[case])))


@pytest.mark.parametrize(
    ("folder", "column"), [("data", "n"), ("ab", "n"), ("2020", "_hoodie_commit_time"), ("data", "plain")]
)
def test_parquet_is_refused_where_nothing_above_it_may_be_seen(plain, bucket, folder, column):
    marks = [{"PARQUET:field_id": number} if column == "n" else None for number in "12"]
    schema = pa.schema(
        [pa.field(name, pa.string(), metadata=it) for name, it in zip(["id", column], marks, strict=True)]
    )
    pq.write_table(pa.table([["deleted"], ["x"]], schema=schema), file := BytesIO())
    bucket.put({"metadata/v1.metadata.json": "{}", f"{folder}/t.parquet": file.getvalue()})
    bucket.before = lambda what: 403 * (f"c/{folder}" not in what)
    with pytest.raises(InvalidInput, match=r"may not be listed.*deleted rows.*--skip _delta_log"):
        import_corpus(plain.store, f"{bucket.root}/{folder}", "main")
    assert import_corpus(plain.store, f"{bucket.root}/{folder}", "main", skip=["_delta_log"]).added == 1


@pytest.mark.parametrize(
    "log", ["_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/v1.metadata.json"]
)
@pytest.mark.parametrize("skip", [["_*", ".*", "meta*"], ["*.json", "*.properties"]])
def test_only_its_very_name_skips_a_log(plain, source, log, skip):
    source.put({log: "{}", "data/t.parquet": parquet(id=["a"], payload=[A])})
    with pytest.raises(InvalidInput, match="is a table of"):
        import_corpus(plain.store, source.root, "main", skip=skip)
    assert attempt(plain, source, "", "main", skip=[log.partition("/")[0]])[1]


def test_no_other_bucket_is_searched_for_a_tables_log(plain, bucket):
    bucket.put({"x/t.parquet": parquet(id=["a"], payload=[A])})
    asked = []
    bucket.before = asked.append
    assert import_corpus(plain.store, f"{bucket.root}/x", "main").added == 1
    assert all(what.startswith(("/b/", "/b?")) for what in asked)
