"""Damaged stores give the right answer or an error, and damaged corpora are refused or reported row by row."""

import gzip
import io
import json
import random
import shutil
import tarfile
import wave

import pyarrow as pa
import pytest

import hedgerow
from hedgerow.corpus import export_snapshot, import_corpus

TOKENS = [
    b"\0",
    b"\xff",
    b'"',
    b"\n",
    b"\t",
    b",",
    b"-",
    b"[" * 5000,
    b"9" * 30,
    b"9" * 5000,
    b"1e999",
    b"\\ud800",
]
VALUES = [
    None,
    True,
    -1,
    0,
    1e308,
    2**70,
    float("nan"),
    "",
    "\0",
    "x" * 5000,
    "\ud800",
    [],
    [None],
    [[]],
    {},
    {"": {}},
]


def damaged(rng, data):
    at = rng.randrange(len(data))
    match rng.randrange(5):
        case 0:
            return data[:at]
        case 1:
            return data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :]
        case 2:
            return data[:at] + b"\xff\xff\xff\x7f" + data[at + 4 :]
    return data[:at] + rng.choice(TOKENS) + data[at + rng.randrange(2) :]


def with_odd_value(rng, value):
    if not (isinstance(value, dict | list) and value) or rng.random() < 0.1:
        return rng.choice(VALUES)
    key = rng.choice(list(value)) if isinstance(value, dict) else rng.randrange(len(value))
    value[key] = with_odd_value(rng, value[key])
    return value


def damage_file(rng, path):
    is_zipped = path.suffix == ".gz" and rng.random() < 0.9
    data = gzip.decompress(path.read_bytes()) if is_zipped else path.read_bytes()
    if data.startswith(b"{") and rng.random() < 0.7:
        records = [with_odd_value(rng, json.loads(line)) for line in data.splitlines()]
        data = "".join(json.dumps(record) + "\n" for record in records).encode()
    else:
        data = damaged(rng, data)
    path.write_bytes(gzip.compress(data) if is_zipped else data)


def clip():
    file = io.BytesIO()
    with wave.open(file, "wb") as out:
        out.setparams((1, 2, 100, 0, "NONE", ""))
        out.writeframes(bytes(range(100)))
    return file.getvalue()


def filled(folder):
    store = hedgerow.connect(folder)
    main = store.create_branch("main")
    main.import_rows(pa.table({"id": ["a", "b"], "payload": [clip()] * 2, "text": ["one", "two"]}))
    main.attach("p", pa.table({"id": ["b"], "k": [[1.5]]}))
    return store


def test_damaged_objects(tmp_path):
    rng, expected = random.Random(0), filled(tmp_path / "store").snapshot("main").scan().read_all()
    refusals = 0
    for number in range(60):
        folder = shutil.copytree(
            tmp_path / "store", tmp_path / str(number), ignore=shutil.ignore_patterns("index")
        )
        path = rng.choice(sorted(folder.glob("objects/0*/*")))
        path.write_bytes(damaged(rng, path.read_bytes()))
        try:
            snapshot = hedgerow.connect(folder, timeout=0).snapshot("main")
            assert snapshot.get(["a", "b"]) == snapshot.scan().read_all() == expected
        except hedgerow.Unavailable:
            refusals += 1
    assert refusals


def test_a_damaged_file_of_refs(tmp_path):
    (tmp_path / "refs.sqlite").write_bytes(b"not a database" * 100)
    with pytest.raises(hedgerow.HedgerowError, match="damaged"):
        hedgerow.connect(tmp_path)


WRITTEN = {
    "csv": {"metadata.csv": 'file_name,text,n\na.wav,"one, two",1\nb.wav,three,2.5\n'},
    "common-voice": {
        "train.tsv": "client_id\tpath\tsentence\tup_votes\nc\ta.wav\tone\t1\nc\tb.wav\ttwo\t2\n"
    },
    "jsonl": {
        "rows.jsonl": '{"id": "a", "audio": "a.wav", "x": {"y": [1, 2]}}\n{"id": "b", "audio": "b.wav"}\n'
    },
    "nemo": {"rows.json": '{"audio_filepath": "a.wav", "offset": 0.1, "duration": 0.2, "text": "one"}\n'},
    "by name": {"rows.csv": "id,text\na,one\nb,two\n"},
    "nested": {
        "all.json": '{"v": 1, "audios": [{"path": "a.wav", "parts": [{"sid": "u", "start": 0, "end": 0.2}]}]}'
    },
    "kaldi": {"wav.scp": "r a.wav\n", "segments": "u r 0.1 0.3\n", "text": "u one\n", "utt2spk": "u s\n"},
}


@pytest.mark.parametrize("kind", [*WRITTEN, "parquet", "webdataset", "lhotse"])
def test_damaged_corpora(tmp_path, kind):
    rng, store, good = random.Random(kind), filled(tmp_path / "store"), tmp_path / "good"
    if kind in WRITTEN:
        (good / "clips").mkdir(parents=True)
        for name, text in WRITTEN[kind].items():
            (good / name).write_text(text)
        for name in "a.wav", "b.wav":
            (good / ("clips" if kind == "common-voice" else "") / name).write_bytes(clip())
    else:
        export_snapshot(store.snapshot("main"), good, kind)
    if kind == "webdataset":  # Without the padding, which would take most of the damage.
        for path in good.glob("*.tar"):
            path.write_bytes(path.read_bytes().rstrip(b"\0") + bytes(3 * tarfile.BLOCKSIZE))
    assert import_corpus(store, good, "good").added
    faults = []
    for number in range(120):
        folder = shutil.copytree(good, tmp_path / str(number))
        files = sorted(path for path in folder.rglob("*") if path.is_file())
        damage_file(rng, path := rng.choices(files, [1 if p.suffix == ".wav" else 4 for p in files])[0])
        try:
            import_corpus(store, folder, str(number))
        except hedgerow.InvalidInput:
            pass
        except Exception as error:
            faults.append(f"{path}: {error!r:.200}")
    assert not faults, "\n".join(faults)


@pytest.mark.parametrize("name", ["rows.csv", "rows.tsv", "rows.jsonl", "shard.tar"])
def test_a_hole_is_reported_and_changes_no_row(tmp_path, name):
    rng, store, path = random.Random(name), hedgerow.connect(tmp_path / "store"), tmp_path / name
    texts = {f"s{number}": "word " * rng.randrange(1, 60) for number in range(400)}
    layout = {
        "rows.csv": lambda key, text: f'{key},"{text}"\n'.encode(),
        "rows.tsv": lambda key, text: f"{key}\t{text}\n".encode(),
        "rows.jsonl": lambda key, text: json.dumps({"id": key, "text": text}).encode() + b"\n",
        "shard.tar": lambda key, text: header(f"{key}.text", len(text)) + text.encode().ljust(512, b"\0"),
    }[name]
    body = layout("id", "text") + b"".join(layout(*item) for item in texts.items())
    for number in range(20):
        start = rng.randrange(1024, len(body) - 20_000)
        size = min(rng.choice([1024, 4096, 65_536, len(body)]), len(body) - start)
        end = bytes(1024 if name == "shard.tar" else 0)
        path.write_bytes(body[:start] + bytes(size) + body[start + size :] + end)
        assert import_corpus(store, path, str(number)).left_out
        for row in store.snapshot(str(number)).scan().read_all().to_pylist():
            assert row["text"] == (texts | {"id": "text"})[row["id"]]


def header(name, size, type=tarfile.REGTYPE):
    info = tarfile.TarInfo(name)
    info.size, info.type = size, type
    return info.tobuf(tarfile.GNU_FORMAT)


TARS = {
    "a size that points back at its header": header("b.wav", -512),
    "a huge member": header("b.wav", 2**80),
    "a huge name": header("n", 2**45, tarfile.GNUTYPE_LONGNAME),
    "a huge extended header": header("n", 2**80, tarfile.XHDTYPE),
    "endless extended headers": header("n", 0, tarfile.XHDTYPE) * 5000,
}


@pytest.mark.timeout(60)
@pytest.mark.parametrize("case", TARS)
def test_absurd_tar_headers(tmp_path, case):
    first = header("a.wav", len(clip())) + clip().ljust(tarfile.BLOCKSIZE, b"\0")
    (tmp_path / "shard.tar").write_bytes(first + TARS[case] + bytes(2048))
    report = import_corpus(hedgerow.connect(tmp_path / "store"), tmp_path / "shard.tar", "main")
    assert any("damaged" in problem.message for problem in report.problems)
