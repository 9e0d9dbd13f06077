"""Whether a file of the rarer kinds is cut short, which no decoder says. `_lengths.c` knows WAV, FLAC, Ogg and MP3."""

from __future__ import annotations

import re
from collections.abc import Iterator
from itertools import islice

# A writer on a pipe cannot go back to fill in a size, and leaves one of about 2 GiB or more.
PLACEHOLDER_BYTES = 0x7F000000

_WAVE64_DATA = re.escape(b"data" + bytes.fromhex("f3acd3118cd100c04f8edb8a"))
_WMA, _WMA_PROPERTIES = b"\x30\x26\xb2\x75", bytes.fromhex("a1dcab8c47a9cf118ee400c00c205365")
_WEBM = b"\x1a\x45\xdf\xa3"
_AAC, _AMR = b"\xff[\xf0\xf1\xf8\xf9]", b"#!AMR(-WB)?\n"
_FILLER = re.compile(rb"(?s)\0+|TAG.{125}")
_TAG = re.compile(b"TAG|APETAGEX")
_PARENTS = _SEGMENT, _INFO, _CLUSTER, _GROUP = 0x18538067, 0x1549A966, 0x1F43B675, 0xA0
_BLOCKS = 0xA1, 0xA3


def is_cut_short(data: memoryview) -> bool:
    """Whether the file ends before the size that it states for its audio, or for its last frame."""
    data = untagged(data)
    return any(len(data) < start + size for start, size in _stated(data) if size < PLACEHOLDER_BYTES)


def sound_bytes(data: memoryview) -> int:
    """Those before zeros where an element of WebM should begin, or else all."""
    elements = _elements(data) if bytes(data[:4]) == _WEBM else ()
    ends = (at + size * (name not in _PARENTS) for name, at, size in elements)
    return next(
        (at for at in ends if at + 5 < len(data) and not (data[at] and any(data[at + 1 : at + 5]))), len(data)
    )


def amr_seconds(data: memoryview) -> float:
    """0 for any other kind. FFmpeg decodes a tag or padding after the last frame as more frames."""
    return sum(1 for _ in _amr_frames(data)) / 50 if re.match(_AMR, data := untagged(data)) else 0


def _stated(data: memoryview) -> Iterator[tuple[int, int]]:
    """Where each part that holds audio starts, and its size."""
    magic = bytes(data[:4])
    if magic == b"FORM":
        yield from ((at, size) for name, at, size in _chunks(data, 12, 4, 2) if name == b"SSND")
    elif magic == b"caff":
        yield from ((at, size) for name, at, size in _chunks(data, 8, 8, 1) if name == b"data")
    elif magic == b".snd":
        yield int.from_bytes(data[4:8]), int.from_bytes(data[8:12])
    elif magic == b"RF64" and (found := re.search(b"data\xff{4}", data[:4096])):
        yield found.end(), int.from_bytes(data[28:36], "little")
    elif magic == b"NIST" and (
        header := re.match(rb"NIST_1A\n *(\d{1,9})\n(.*?)end_head", data[:4096], re.S)
    ):
        sizes = re.findall(rb"(?m)^(?:sample_count|sample_n_bytes|channel_count) -\w+ (\d{1,18})", header[2])
        if len(sizes) == 3 and b"embedded" not in header[2]:  # which is compressed
            yield int(header[1]), int(sizes[0]) * int(sizes[1]) * int(sizes[2])
    elif magic == b"riff" and (found := re.search(_WAVE64_DATA, data[:4096])):
        yield found.start(), int.from_bytes(data[found.end() : found.end() + 8], "little")
    elif magic == _WMA and (at := bytes(data[: 1 << 20]).find(_WMA_PROPERTIES)) > 0:
        is_broadcast = int.from_bytes(data[at + 88 : at + 89]) & 1
        yield 0, 0 if is_broadcast else int.from_bytes(data[at + 40 : at + 48], "little")
    elif magic == _WEBM:
        yield from ((at, size) for name, at, size in _elements(data) if name in (_SEGMENT, _GROUP, *_BLOCKS))
    elif bytes(data[4:8]) == b"ftyp":
        yield from ((at, size) for name, at, size in _boxes(data) if name in (b"mdat", b"moov"))
    elif re.match(_AAC, data):
        yield from islice(_aac_frames(data), 1, None)  # Any bytes may start like one frame.
    elif re.match(_AMR, data):
        yield from _amr_frames(data)


def untagged(data: memoryview) -> memoryview:
    """Without an ID3v2 tag, which many AAC files start with."""
    if bytes(data[:3]) != b"ID3" or len(data) < 10:
        return data
    return data[(20 if data[5] & 16 else 10) + (data[6] << 21 | data[7] << 14 | data[8] << 7 | data[9]) :]


def unpadded(data: memoryview) -> memoryview:
    """Without the zeros and tags that may lie before a frame of MP3 or MP2."""
    while True:
        rest = untagged(data[found.end() :] if (found := _FILLER.match(data)) else data)
        if len(rest) == len(data):
            return data
        data = rest


def _chunks(data: memoryview, at: int, width: int, alignment: int) -> Iterator[tuple[bytes, int, int]]:
    while (body := at + 4 + width) <= len(data):
        size = int.from_bytes(data[at + 4 : body])
        yield bytes(data[at : at + 4]), body, size
        at = body + size + size % alignment


def _boxes(data: memoryview) -> Iterator[tuple[bytes, int, int]]:
    """The name, start and size of each body in an MP4 file (ISO 14496-12, 4.2)."""
    at = 0
    while at + 8 <= len(data):
        name, size, header = bytes(data[at + 4 : at + 8]), int.from_bytes(data[at : at + 4]), 8
        if size == 1:
            size, header = int.from_bytes(data[at + 8 : at + 16]), 16
        if size < header:  # It runs to the end.
            return
        yield name, at + header, size - header
        at += size


def _elements(data: memoryview) -> Iterator[tuple[int, int, int]]:
    """The id, the start and the size of each body in a WebM file, with 0 for an unknown size (RFC 8794, 4 to 6)."""
    at = 0
    while at < len(data) and (sized := at + 9 - data[at].bit_length()) < len(data):
        width = 9 - data[sized].bit_length()
        name, unknown = int.from_bytes(data[at:sized]), (1 << 7 * width) - 1
        size, at = (int.from_bytes(data[sized : sized + width]) & unknown) % unknown, sized + width
        yield name, at, size
        at += 0 if name in _PARENTS else size


def _unpadded_size(data: memoryview) -> int:
    """No frame starts beyond this, though one may end there."""
    return len(bytes(data).rstrip(b"\0\xff\r\n"))


def _aac_frames(data: memoryview) -> Iterator[tuple[int, int]]:
    """The start and the size of each frame of an ADTS stream."""
    at, end = 0, _unpadded_size(data)
    while at < end and data[at] == 0xFF:
        yield at, (size := max(7, int.from_bytes(data[at + 3 : at + 6]) >> 5 & 0x1FFF))
        at += size
        if bytes(data[at : at + 3]) == b"ID3":  # Each piece of a stream may have a tag.
            at = len(data) - len(untagged(data[at:]))


def _amr_frames(data: memoryview) -> Iterator[tuple[int, int]]:
    """Each lasts 20 ms, and its size follows from its type (RFC 4867, 5.3)."""
    is_wide = data[5] == ord("-")
    sizes = (17, 23, 32, 36, 40, 46, 50, 58, 60, 5) if is_wide else (12, 13, 15, 17, 19, 20, 26, 31, 5, 0)
    at, end = 9 if is_wide else 6, _unpadded_size(data)
    while at < end and not _TAG.match(data, at):
        kind = data[at] >> 3 & 15
        yield at, (size := 1 + (sizes[kind] if kind < len(sizes) else 0))
        at += size
