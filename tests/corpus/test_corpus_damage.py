"""Files with holes, files joined end to end, and files that are not what their name says."""

import bz2
import gzip
import io
import lzma
import zipfile

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corpora import jsonl, tar

from hedgerow import InvalidInput

CLIPS = {f"{n:02}": bytes([n + 1]) * 5000 for n in range(40)}
SHARD = tar(*((f"{name}.wav", clip) for name, clip in CLIPS.items()))
TABLE = "id,text\na,one\n"


def zeroed(data, start, size=None):
    size = len(data) - start if size is None else size
    return data[:start] + bytes(size) + data[start + size :]


def corpus_of(kind):
    """The files beside the tar, the tar's name, and the tar."""
    if kind == "nemo":
        rows = [{"audio_filepath": f"{name}.wav", "name": name, "shard_id": 0} for name in CLIPS]
        return {"m.json": jsonl(*rows)}, "audio_0.tar", SHARD
    if kind == "shar":
        cuts = [{"id": name, "duration": 1, "supervisions": []} for name in CLIPS]
        pairs = [((f"{name}.wav", clip), (f"{name}.json", "{}")) for name, clip in CLIPS.items()]
        return {"cuts.0.jsonl": jsonl(*cuts)}, "recording.0.tar", tar(*sum(pairs, ()))
    return {}, f"s.{kind}", SHARD


@pytest.mark.parametrize("kind", ["tar", "tar.gz", "nemo", "shar"])
@pytest.mark.parametrize(("start", "size"), [(0, None), (110_000, None), (65_536, 65_536), (20_480, 8192)])
def test_zeros_in_a_tar_are_reported_and_never_stored(lab, kind, start, size):
    files, name, shard = corpus_of(kind)
    rows = lab.load(files | {name: zeroed(shard, start, size)})
    assert all(row["payload"] == CLIPS[sample[:2]] for sample, row in rows.items())
    assert bool(rows) == bool(start)
    assert "damaged" in lab.complaints()


@pytest.mark.parametrize("name", ["s.tar", "s.tar.gz"])
def test_joined_tars_are_reported_since_a_hole_can_look_the_same(lab, name):
    members = [(f"{n}.wav", "x") for n in range(12)]
    joined = tar(*members[:6]) + tar(*members[10:])
    assert joined == zeroed(tar(*members), 6144, 4096)
    assert list(lab.load({name: joined})) == list("01234")
    assert "several tars joined" in lab.complaints()


@pytest.mark.parametrize("blocks", range(1, 22))
def test_every_length_of_padding_is_a_clean_end(lab, blocks):
    padded = tar(("a.wav", b"x" * 512 * blocks))
    for shard in padded, padded[: 512 * (blocks + 3)]:
        assert (list(lab.load({"s.tar": shard})), lab.complaints()) == (["a"], "")


def test_an_empty_tar_is_noted(lab):
    assert lab.load({"s.tar": tar()}) == {}
    assert "holds no samples" in lab.report.notes[0]


def test_no_sample_of_a_damaged_tar_is_trusted_if_its_members_are_scattered(lab):
    shard = tar(("a.wav", "1"), ("b.wav", "2"), ("a.txt", "one"), ("b.txt", "two"))
    assert lab.load({"s.tar": shard[:3072]}) == {}


def test_parquet_checksums_are_verified(lab):
    file = io.BytesIO()
    table = pa.table({"id": ["a"], "text": ["x" * 100]})
    pq.write_table(table, file, compression="none", write_page_checksum=True)
    with pytest.raises(InvalidInput, match="checksum"):
        lab.load({"t.parquet": zeroed(file.getvalue(), file.getvalue().index(b"xxxx"), 50)})


@pytest.mark.parametrize("zeros", [1, 4096])
@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("t.csv", "id,text\na,one\nb,t~ree\nd,four\ne,fi~"),
        ("t.csv.gz", 'id,text\na,one\nb,"t~ree"\nd,four\n~'),
        ("t.tsv", "id\ttext\na\tone\nb\tt~ree\nd\tfour\ne\tfi~"),
        ("t.jsonl", '\n{"id":"a"}\n{"id":"b~"}\n{"id":"d"}\n~'),
    ],
)
def test_lines_with_nul_bytes_are_left_out(lab, name, text, zeros):
    assert list(lab.load({name: text.replace("~", "\0" * zeros)})) == ["a", "d"]
    assert lab.left_out() == [(name, 3), (name, 5)]
    assert lab.complaints().count("NUL bytes") == 2


def test_a_hole_does_not_change_how_other_rows_are_quoted(lab):
    assert lab.load({"t.tsv": 'id\ttext\na\t"a ""b"""\nb\t"c\0\0\n'}) == {"a": {"text": 'a "b"'}}


KALDI = {"wav.scp": "a a.wav\n", "utt2spk": "a s\n"}


@pytest.mark.parametrize(
    "files",
    [
        KALDI | {"text": "a on\0\0"},
        KALDI | {"spk2gender": "\0\0\0\0"},
        {"a.txt": "on\0\0"},
        {"s.tar": tar(("a.wav", "1"), ("a.txt", "on\0\0"))},
        {"m.json": jsonl({"audio_filepath": "a.wav", "text_filepath": "a.txt"}), "a.txt": "on\0\0"},
    ],
)
def test_text_with_nul_bytes_beside_a_clip_leaves_it_out(lab, files):
    assert lab.load(files | {"a.wav": "1"}) == {}
    assert "NUL bytes" in lab.complaints()


@pytest.mark.parametrize("encoding", ["utf-8", "UTF-8", "utf8", "utf-8-sig", "utf-16-le", "utf-16"])
@pytest.mark.parametrize(
    ("name", "part", "left_out"),
    [("t.csv", "id,n\n%s,1\n", 1), ("t.jsonl", '{"id": "%s"}\n', 0), ("wav.scp", "%s x.wav\n", 0)],
)
def test_byte_order_marks_are_dropped_from_joined_files(lab, encoding, name, part, left_out):
    texts = [part % "a", part % "b", ""]
    mark = "" if encoding in ("utf-8-sig", "utf-16") else "\ufeff"
    data = b"".join((mark + text).encode(encoding) for text in texts)
    assert list(lab.load({name: data}, encoding=encoding, audio=False)) == ["a", "b"]
    assert lab.report.left_out == lab.complaints().count("repeats the header") == left_out


def test_joined_tables_whose_columns_change_places_are_refused(lab):
    with pytest.raises(InvalidInput, match=r"t.csv:3: a second header"):
        lab.load({"t.csv": TABLE + "text,id\ntwo,b\n"})


def test_every_line_that_an_open_quote_takes_is_counted(lab):
    assert list(lab.load({"t.csv": TABLE + 'b,"open\n' + "c,x\n" * 500})) == ["a"]
    assert (lab.report.left_out, lab.report.done, lab.report.total) == (501, 502, 502)


def zipped(data):
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w") as archive:
        archive.writestr("t", data)
    return file.getvalue()


PACKERS = {
    "bzip2": bz2.compress,
    "xz": lzma.compress,
    "zstd": lambda data: pa.compress(data, "zstd", asbytes=True),
    "lz4": lambda data: pa.compress(data, "lz4", asbytes=True),
    "zip archive": zipped,
    "gzip": lambda data: gzip.compress(gzip.compress(data)),
}


@pytest.mark.parametrize("packer", PACKERS)
def test_compression_that_is_not_read_is_named(lab, packer):
    for name, format in ("t.csv", None), ("t.csv", "csv"), ("t.json.x", None), ("s.tar", None):
        with pytest.raises(InvalidInput, match=f"(with|a) {packer}"):
            lab.load({name: PACKERS[packer](TABLE.encode())}, name, format=format)


@pytest.mark.parametrize("encoding", ["hex", "rot13", "zlib", "nope", "", "\0", "idna", "undefined"])
def test_a_codec_that_is_no_text_encoding_is_refused(lab, encoding):
    with pytest.raises(InvalidInput):
        lab.load({"t.csv": TABLE}, encoding=encoding)
