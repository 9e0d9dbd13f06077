"""A file that ends before the exact length in its header is reported. A placeholder is no such length."""

import struct

import numpy as np
import pytest
from corpora import RATE, encode, jsonl, parquet, tar
from recordings import made

from hedgerow.corpus import sound

NOISE = np.random.default_rng(0).uniform(-0.3, 0.3, 3 * RATE)


KINDS = ("WAV", "WAV IMA_ADPCM", "FLAC", "MP3", "AIFF", "AU", "CAF", "NIST", "RF64", "W64", "OGG", "OGG OPUS")
AAC = made("adts", "aac", 2.944, 16_000)
CLIPS = {kind: encode(NOISE, *kind.split()) for kind in KINDS} | {
    "M4A": made("mp4", "aac"),
    "AAC": AAC,
    "tagged AAC": b"ID3\4\0\0\0\0\0\x10" + bytes(16) + AAC,
    "AMR": b"#!AMR\n" + (b"\x3c" + bytes(31)) * 150,
    "wide AMR": b"#!AMR-WB\n" + (b"\x04" + bytes(17)) * 150,
    "WebM": made("webm", "libopus"),
    "live WebM": made("webm", "libopus", live="1"),
}
CORPORA = {
    "folder": lambda data: {"a.wav": data},
    "nemo": lambda data: {"m.json": jsonl({"audio_filepath": "a.wav", "duration": 3.1}), "a.wav": data},
    "part": lambda data: {"t.csv": "id,wav,start,end\na,a.wav,0.1,0.2\n", "a.wav": data},
    "tar": lambda data: {"s.tar": tar(("a.wav", data), ("a.txt", "hi"))},
    "parquet": lambda data: {"t.parquet": parquet(id=["a"], audio=[data])},
}


@pytest.mark.parametrize("kind", CLIPS)
def test_a_whole_file_is_measured_and_a_short_one_is_reported(lab, kind):
    data = CLIPS[kind]
    rows = lab.load({"a.wav": data, "b.wav": data[: len(data) // 2], "c.wav": data[:-5]})
    assert list(rows) == ["a.wav"] and rows["a.wav"]["import/duration"] == pytest.approx(3, abs=0.05)
    assert lab.complaints().count("cut short") == 2


@pytest.mark.parametrize("kind", ["OGG", "OGG OPUS"])
def test_an_ogg_file_is_short_anywhere_inside_a_page(kind):
    data = CLIPS[kind]
    whole = [size for size in range(5, len(data)) if not sound.is_cut_short(data[:size])]
    assert all(data.startswith(b"OggS", size) for size in whole)
    assert not sound.is_cut_short(data + b"TAG" + b"O" * 125)


@pytest.mark.parametrize("corpus", CORPORA)
def test_so_it_is_wherever_it_lies(lab, corpus):
    assert lab.load(CORPORA[corpus](CLIPS["FLAC"][:20_000])) == {}
    assert "cut short" in lab.complaints()
    assert lab.load(CORPORA[corpus](CLIPS["FLAC"]))


@pytest.mark.parametrize("size", [0, 0x7FFFF000, 0x7FFFFFFF, 0x80000000, 0xFFFFFFFF])
def test_a_placeholder_is_no_length(lab, size):
    data = CLIPS["WAV"][:4] + struct.pack("<I", size) + CLIPS["WAV"][8:40] + struct.pack("<I", size)
    assert lab.load({"a.wav": data + CLIPS["WAV"][44:]})["a.wav"]["import/duration"] == 3


def test_nor_is_an_estimate_and_a_tag_is_no_damage(lab):
    mp3 = CLIPS["MP3"]
    bare, tagged = mp3[mp3.index(mp3[:2], 10) : -500], CLIPS["FLAC"] + b"TAG" + b"x" * 125
    assert list(lab.load({"a.mp3": bare, "b.flac": tagged})) == ["a.mp3", "b.flac"]


@pytest.mark.parametrize("kind", ["AAC", "AMR", "wide AMR", "OGG", "OGG OPUS"])
def test_a_tag_or_padding_after_the_last_frame_is_no_frame(lab, kind):
    ends = [b"", b"TAG" + b"x" * 125, b"APETAGEX" + bytes(24), bytes(512), b"\xff" * 512, b"\r\n"]
    rows = lab.load({f"{at}.wav": CLIPS[kind] + end for at, end in enumerate(ends)})
    assert [row["import/duration"] for row in rows.values()] == pytest.approx([3] * len(ends), abs=0.01)


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")  # libsndfile seeks to -1
@pytest.mark.parametrize("kind", CLIPS)
def test_damaged_headers_raise_nothing(kind):
    rng = np.random.default_rng(0)
    for _ in range(200):
        data = bytearray(CLIPS[kind][: rng.integers(1, 400)])
        data[rng.integers(min(len(data), 64))] = rng.integers(256)
        sound.is_cut_short(bytes(data))
        assert (sound.seconds_of(bytes(data)) or 0) >= 0


def test_the_other_kinds_of_audio_are_measured(lab):
    files = {
        "a.m4a": made("mp4", "aac", 2.944, movflags="empty_moov", frag_duration="1000000"),
        "a.aac": made("adts", "aac", 2.944),  # The encoder adds a frame of 1,024 samples.
        "a.amr": b"#!AMR\n" + (b"\x3c" + bytes(31)) * 150,
        "a.wma": made("asf", "wmav2", 3.008),  # 47 frames of 512 samples, of which decoding drops the first.
    }
    files["short.wma"] = files["a.wma"][:-500]
    seconds = [row["import/duration"] for row in lab.load(files).values()]
    assert seconds == pytest.approx([3.072, 3, 3.072, 46 * 512 / RATE])
