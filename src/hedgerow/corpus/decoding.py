"""FFmpeg's decoders, for the audio that libsndfile does not open, or whose length it only estimates."""

from __future__ import annotations

import io
import re
from collections.abc import Iterator
from itertools import islice
from typing import Any

import numpy as np

from hedgerow.corpus.model import BadRow
from hedgerow.util import giving_up

# No playlist is among them, so a clip cannot lead to another file or to a URL.
_CONTAINERS = "aac,aiff,amr,asf,au,caf,flac,matroska,mov,mp3,mpegts,nistsphere,ogg,w64,wav"
_OPTIONS = {"format_whitelist": _CONTAINERS, "protocol_whitelist": "none"}
_OPUS_BEGINS = re.compile(rb"OggS\0\x02.{22}OpusHead", re.S)


def _frames(source: str | bytes) -> Iterator[Any]:
    """Those of its first track of audio, with None for each packet that cannot be decoded."""
    import av  # slow to load, and most imports never need it

    with io.BytesIO(source) if isinstance(source, bytes) else open(source, "rb") as file:
        try:
            with av.open(_Nameless(file), "r", options=_OPTIONS) as container:
                for stream in container.streams.audio[:1]:
                    for packet in container.demux(stream) if stream.codec_context else ():
                        giving_up.require_wanted()
                        try:
                            yield from packet.decode()
                        except av.FFmpegError:
                            yield None
        except av.FFmpegError as error:
            raise BadRow(f"its audio cannot be decoded ({error.strerror})") from None


def retimed(data: bytes) -> bytes:
    """The packets of the first stream of an Ogg Opus file, with positions that count them from 0.

    By any other positions, libsndfile keeps the encoder's delay, or stops at a page.
    """
    import av

    file, second = io.BytesIO(), next(islice(_OPUS_BEGINS.finditer(data), 1, None), None)
    try:
        with (
            av.open(io.BytesIO(data[: second.start()] if second else data), "r", "ogg") as old,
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
    for frame in filter(None, _frames(source)):
        first = first or frame
        frames += frame.samples * first.rate / (frame.rate or 1)
    if not first or not round(frames):
        raise BadRow("its audio cannot be decoded")
    return first.rate, round(frames), first.layout.nb_channels


def blocks(source: str | bytes) -> Iterator[np.ndarray]:
    """All its samples, with a column for each channel. Lossless audio keeps every bit."""
    first, has_gap = None, False
    for frame in _frames(source):
        if frame is None:
            has_gap = bool(first)  # A capture may begin inside a packet, and a tag may follow the last.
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
