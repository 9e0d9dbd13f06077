"""A block of zeros inside a recording shifts no part. Silence and padding are no such block."""

import random
from functools import cache

import numpy as np
import pytest
import recordings
from corpora import encode
from recordings import made, sweep
from test_parts_against_decoding import TAG, lab, parts, read  # noqa: F401

from hedgerow.corpus import cutting
from hedgerow.corpus.model import BadRow, Segment

# ruff: noqa: F811
KINDS = {
    "MP3": lambda: made("mp3", "libmp3lame", 12),
    "MP3 with no header": lambda: made("mp3", "libmp3lame", 12, write_xing="0"),
    "MP3 of varying frames": lambda: encode(recordings.sweep(12), "MP3"),
    "MP3 in WAV": lambda: made("wav", "libmp3lame", 12, 24_000),
    "WebM": lambda: made("webm", "libopus", 12),
    "live WebM": lambda: made("webm", "libopus", 12, live="1"),
    "M4A": lambda: made("mp4", "aac", 12),
    "Opus in MP4": lambda: made("mp4", "libopus", 12, 48_000),
    "Opus": lambda: made("ogg", "libopus", 12),
    "AAC": lambda: made("adts", "aac", 12),
    "WMA": lambda: made("asf", "wmav2", 12),
}
LATE = Segment(b"", 7, 0.5)


@cache
def sound(kind):
    return KINDS[kind]()


def zeroed(data, at, size):
    return data[:at] + bytes(size) + data[at + size :]


@pytest.mark.parametrize("kind", KINDS)
def test_a_part_after_it_is_reported(kind):
    data = sound(kind)
    for at in 48, 300, 600, *random.Random(kind).sample(range(len(data) // 3), 8):
        for size in 512, 4096:
            with pytest.raises(BadRow):
                cutting.cut(zeroed(data, at, size), LATE)


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("kind", ["MP3 with no header", "WebM"])
def test_a_part_before_it_is_imported(lab, kind, whole):
    data = zeroed(sound(kind), len(sound(kind)) // 2, 512)
    assert list(parts(lab, data, {1.0: 1.5, 7.0: 7.5}, whole_recordings=whole)) == ["all", "1.0"]
    assert "damaged" in lab.complaints()


@pytest.mark.parametrize("kind", KINDS)
def test_silence_is_cut(kind, monkeypatch):
    monkeypatch.setattr(recordings, "sweep", lambda *given: 0 * sweep(*given))
    assert np.abs(read(cutting.cut(KINDS[kind](), LATE))[0]).max() < 0.01


@pytest.mark.parametrize("kind", ["MP3", "MP3 with no header"])
def test_padding_is_passed_over(kind):
    padded = TAG + bytes(700) + sound(kind) + bytes(700)
    assert cutting.first_gap(padded) == cutting.first_gap(padded + sound(kind)) == np.inf
