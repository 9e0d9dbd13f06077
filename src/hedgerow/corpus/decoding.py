"""Audio that libsndfile cannot judge: decoding it with FFmpeg, and telling whether its container is cut short."""

from __future__ import annotations

import io
import re
from collections.abc import Generator, Iterator
from contextlib import closing, suppress
from itertools import islice
from typing import Any

import numpy as np

from hedgerow.corpus.model import BadRow
from hedgerow.util import threads

# ------------------------------------------------------------------------------------------------------------
# FFmpeg's decoders, for the audio that libsndfile does not open, or whose length it only estimates.

# No playlist is among them, so a clip cannot lead to another file or to a URL.
_CONTAINERS = "aac,aiff,amr,asf,au,caf,flac,matroska,mov,mp3,mpegts,nistsphere,ogg,w64,wav"
_OPTIONS = {"format_whitelist": _CONTAINERS, "protocol_whitelist": "none"}
ZEROS = bytes(64)
"""So many show damage, where no audio can have them."""
XING_FRAME = re.compile(rb"(?s)\xff[\xe2\xe3\xf2\xf3\xfa\xfb].{4}\0{7,32}(Xing|Info)")
_OGG_GOES_ON, _OGG_BEGINS = re.compile(rb"OggS\0[^\x02]"), re.compile(rb"OggS\0\x02")


def packets(source: str | bytes) -> Generator[Any, None, None]:
    """Those of its first track of audio."""
    import av  # slow to load, and most imports never need it

    with io.BytesIO(source) if isinstance(source, bytes) else open(source, "rb") as file:
        try:
            with av.open(_Nameless(file), "r", options=_OPTIONS) as container:
                for stream in container.streams.audio[:1]:
                    for packet in container.demux(stream) if stream.codec_context else ():
                        threads.require_wanted()
                        yield packet
        except av.FFmpegError as error:
            raise BadRow(f"its audio cannot be decoded ({error.strerror})") from None


def _frames(source: str | bytes) -> Iterator[Any]:
    """With the bytes of each packet that cannot be decoded."""
    import av

    for packet in packets(source):
        try:
            yield from _decode(packet)
        except av.FFmpegError:
            yield bytes(packet)


def _decode(packet: Any) -> Any:
    """Where MPEG audio was joined, a tag comes in one packet with the next frame, and FFmpeg would drop both."""
    if (
        packet.stream.container.format.name == "mp3"
        and 0 < len(frame := unpadded(memoryview(bytes(packet)))) < packet.size
    ):
        return packet.stream.decode(type(packet)(bytes(frame)))
    return packet.decode()


def first_frame_at(source: str | bytes) -> int:
    """Of MP3 or MP2, or 0 for any other kind."""
    with suppress(BadRow), closing(packets(source)) as found:
        return sum(each.pos or 0 for each in islice(found, 1) if each.stream.container.format.name == "mp3")
    return 0


def first_stream_bytes(ogg: Any) -> int:
    """Those before any stream that was joined to it."""
    body = _OGG_GOES_ON.search(ogg)
    return second.start() if body and (second := _OGG_BEGINS.search(ogg, body.end())) else len(ogg)


def retimed(data: bytes) -> bytes:
    """The packets of the first stream of an Ogg Opus file, with positions that count them from 0.

    By any other positions, libsndfile keeps the encoder's delay, or stops at a page.
    """
    import av

    file = io.BytesIO()
    try:
        with (
            av.open(io.BytesIO(data[: first_stream_bytes(data)]), "r", "ogg") as old,
            av.open(file, "w", "ogg") as new,
        ):
            stream = new.add_stream_from_template(old.streams.audio[0])
            at = -int.from_bytes(
                (old.streams.audio[0].codec_context.extradata or b"")[10:12], "little"
            )  # the delay
            for packet in (each for each in old.demux(audio=0) if each.size):
                threads.require_wanted()
                packet.stream, packet.pts, packet.dts = stream, at, at
                at += packet.duration or 0
                new.mux(packet)
    except av.FFmpegError as error:
        raise BadRow(f"its audio cannot be decoded ({error.strerror})") from None
    return file.getvalue()


class _Nameless:
    """A file whose suffix says nothing, and which answers a seek to nowhere as FFmpeg expects."""

    def __init__(self, file: Any) -> None:
        self._file, self.read, self.tell = file, file.read, file.tell

    def seek(self, offset: int, whence: int) -> int:
        try:
            return int(self._file.seek(offset, whence))
        except (OSError, ValueError, OverflowError):
            return -1


def measure(source: str | bytes) -> tuple[int, int, int]:
    """Its first rate, its length in frames of that rate, and its channels."""
    first, frames = None, 0.0
    for frame in (each for each in _frames(source) if not isinstance(each, bytes)):
        first = first or frame
        frames += frame.samples * first.rate / (frame.rate or 1)
    if not first or not round(frames):
        raise BadRow("its audio cannot be decoded")
    return first.rate, round(frames), first.layout.nb_channels


def blocks(source: str | bytes) -> Iterator[np.ndarray]:
    """All its samples, with a column for each channel. Lossless audio keeps every bit."""
    first, has_gap = None, False
    for frame in _frames(source):
        if isinstance(frame, bytes):  # A capture may begin inside a packet, and a tag may follow the last.
            has_gap |= bool(first) or ZEROS in frame
            continue
        layout = frame.rate, frame.layout.nb_channels, frame.format.name
        if has_gap or layout != (first := first or layout):
            raise BadRow("its recording is damaged, or changes its format, so it cannot be cut exactly")
        samples = frame.to_ndarray()
        samples = samples.T if frame.format.is_planar else samples.reshape(frame.samples, -1)
        if samples.dtype == np.uint8:
            samples = (samples.astype(np.int16) - 128) << 8
        yield as_16_bits(samples) if frame.format.name == "fltp" else samples  # as only lossy codecs give


def as_16_bits(samples: np.ndarray) -> np.ndarray:
    return np.asarray(np.clip(np.rint(samples * 32768), -32768, 32767), "<i2")


# ------------------------------------------------------------------------------------------------------------
# Whether a file of the rarer kinds is cut short, which no decoder says. `_lengths.c` knows WAV, FLAC, Ogg and MP3.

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
