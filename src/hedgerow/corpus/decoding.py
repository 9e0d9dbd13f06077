"""FFmpeg's decoders, for the audio that libsndfile does not open, or whose length it only estimates."""

from __future__ import annotations

import io
import re
from collections.abc import Generator, Iterator
from contextlib import closing, suppress
from itertools import islice
from typing import Any

import numpy as np

from hedgerow.corpus import containers
from hedgerow.corpus.model import BadRow
from hedgerow.util import giving_up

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
                        giving_up.require_wanted()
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
        and 0 < len(frame := containers.unpadded(memoryview(bytes(packet)))) < packet.size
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
                giving_up.require_wanted()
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
