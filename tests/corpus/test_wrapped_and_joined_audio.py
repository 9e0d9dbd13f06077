"""The lengths of an MP3 inside a WAV file, and of FLAC files that were joined end to end."""

import struct

import numpy as np
import pyarrow as pa
import pytest
from corpora import encode, ramp

from hedgerow.corpus import sound


def test_an_mp3_inside_wav_is_counted_by_its_frames():
    # MPEG-1 Layer III, mono, 32 kHz: one frame of 320 kbit/s, by which a decoder estimates, and 99 of 32.
    frames = b"\xff\xfb\xe8\xc0".ljust(1440, b"\0") + b"\xff\xfb\x18\xc0".ljust(144, b"\0") * 99
    layout = struct.pack("<HHIIHHHHIHHH", 0x55, 1, 32000, 4000, 1, 0, 12, 1, 2, 144, 1, 0)
    body = (
        b"WAVEfmt "
        + struct.pack("<I", len(layout))
        + layout
        + b"data"
        + struct.pack("<I", len(frames))
        + frames
    )
    data = b"RIFF" + struct.pack("<I", len(body)) + body
    assert sound.lengths(pa.array([data])).seconds[0] == sound.shape_of(data).seconds == 100 * 1152 / 32000


@pytest.mark.parametrize("second", [1, 2, 4])
def test_joined_flac_counts_as_its_first_file(second):
    data = b"".join(encode(np.tile(ramp(1), seconds), "FLAC") for seconds in (2, second))
    assert sound.lengths(pa.array([data])).seconds[0] == sound.shape_of(data).seconds == 2
