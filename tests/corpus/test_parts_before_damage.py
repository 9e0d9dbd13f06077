"""A part is cut if all before its end is sound, whatever follows it, and whatever pads its recording."""

from functools import cache

import numpy as np
import pytest
from corpora import encode
from recordings import made, sweep
from test_parts_against_decoding import TAG, lab, parts, read  # noqa: F401

from hedgerow.corpus import cutting, sound
from hedgerow.corpus.model import BadRow, Segment

# ruff: noqa: F811
EARLY, LATE = Segment(b"", 1.5, 1), Segment(b"", 17, 0.5)
OGG = {"Vorbis": lambda: encode(sweep(20), "OGG"), "Opus": lambda: made("ogg", "libopus", 20)}


@cache
def mp3(**options):
    return made("mp3", "libmp3lame", 4, id3v2_version="0", **options)


@cache
def mp2():
    return made("mp2", "mp2", 10, 16_000)


def is_alike(one, other):
    return np.abs(read(one)[0] - read(other)[0]).max() < 0.001


@pytest.mark.parametrize("kind", OGG)
def test_a_bad_page_keeps_out_only_the_parts_from_there_on(lab, kind):
    data = OGG[kind]()
    page = data.index(b"OggS", len(data) // 2)
    for at in page, page + 4, page + 8, page + 300:
        damaged = data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]
        assert cutting.cut(damaged, EARLY) == cutting.cut(data, EARLY)
        with pytest.raises(BadRow, match="damaged"):
            cutting.cut(damaged, LATE)
    assert list(parts(lab, damaged, {1.5: 2.5, 17.0: 17.5})) == ["1.5"]


@pytest.mark.xfail(strict=True, raises=BadRow, reason="decoding from the start loses count at that page")
def test_nor_those_well_after_it():
    data = OGG["Vorbis"]()
    at = data.index(b"OggS", len(data) // 2) + 300
    damaged = data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]
    assert is_alike(cutting.cut(damaged, LATE), cutting.cut(data, LATE))


def test_the_first_of_two_joined_streams_of_opus_is_cut():
    first = made("ogg", "libopus", 4, 48_000)
    assert is_alike(cutting.cut(first + made("ogg", "libopus", 4, 48_000), EARLY), cutting.cut(first, EARLY))


@pytest.mark.parametrize(
    "before", [bytes(100), TAG + bytes(700), TAG + bytes(700) + b"junk", bytes(700) + b"junk"]
)
def test_padding_before_the_header_of_an_mp3_shifts_nothing(before):
    assert cutting.cut(before + mp3(), EARLY) == cutting.cut(mp3(), EARLY)
    assert sound.shape_of(before + mp3()) == sound.shape_of(mp3())


def test_what_follows_a_tag_is_padding_unless_frames_would_fit_it():
    data = mp3(write_xing="0")
    assert is_alike(cutting.cut(TAG + bytes(700) + b"junk" + data, EARLY), cutting.cut(data, EARLY))
    with pytest.raises(BadRow, match="damaged"):
        cutting.cut(TAG + bytes(700) + mp2()[700:], EARLY)


@pytest.mark.parametrize("between", [bytes(700), TAG, bytes(700) + TAG, b"TAG" + b"x" * 125], ids=len)
def test_joined_mp2_is_cut_as_if_nothing_lay_between(between):
    assert is_alike(cutting.cut(mp2() + between + mp2(), LATE), cutting.cut(2 * mp2(), LATE))


def test_zeros_in_the_place_of_whole_frames_are_no_padding():
    frame = 1152 * 24_000 // 16_000 // 8
    with pytest.raises(BadRow, match="damaged"):
        cutting.cut(mp2()[: 10 * frame] + bytes(3 * frame) + mp2()[13 * frame :], EARLY)


@pytest.mark.parametrize("between", [bytes(1000) + TAG, bytes(1024), bytes(5000)], ids=len)
@pytest.mark.parametrize("rate", [8000, 44_100])
def test_long_padding_in_an_mp3_shifts_nothing(between, rate):
    data = made("mp3", "libmp3lame", 10, rate, id3v2_version="0", write_xing="0")
    assert is_alike(cutting.cut(data + between + data, LATE), cutting.cut(2 * data, LATE))
