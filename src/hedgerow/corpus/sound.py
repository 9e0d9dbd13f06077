"""The little that hedgerow knows about audio: naming it, measuring it and cutting it."""

from __future__ import annotations

import io
import os
import re
import struct
import threading
from collections.abc import Callable, Hashable, Iterator
from contextlib import nullcontext, suppress
from functools import lru_cache
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from hedgerow.corpus import containers, decoding, shelf
from hedgerow.corpus._lengths import measure
from hedgerow.corpus.model import BadRow, Segment

WHOLE_WITHIN_S = 0.01  # manifests round their times
ROUNDING_S = 0.1  # how far a stated duration may be from a measured one: decoders pad differently
OVERSHOOT_S = 0.5  # how far a segment may run past its recording, as in Kaldi
# An MP3 frame keeps up to 511 bytes in the frames before it, so decoding must start this much earlier.
MP3_LEAD_FRAMES = 90 * 576
# An encoder on a pipe cannot go back to state the length, and leaves 0 or a huge number.
MAX_FRAMES_A_BYTE = 4096
HEADER_BYTES = 1024
# After a seek to the right sample, a lossy decoder may be this far, in steps of 32,768, from one that began at 0.
SEEK_WITHIN_STEPS = 256
_BLOCK_FRAMES = 1 << 16
_MAPPED_ALONE_BYTES = 16 << 20
_LOSSY = ("VORBIS", "OPUS", "MPEG_LAYER_I", "MPEG_LAYER_II", "MPEG_LAYER_III")
_WIDE = {"FLOAT": "float32", "DOUBLE": "float64"} | dict.fromkeys(
    ("PCM_24", "PCM_32", "ALAC_20", "ALAC_24", "ALAC_32", "DWVW_24"), "int32"
)
_SYSTEM_ERROR = 2  # libsndfile's code
_mapping = threading.Lock()

T = TypeVar("T")

_MAGIC = {
    "wav": rb"(RIFF|RF64)....WAVE",
    "flac": rb"fLaC",
    "opus": rb"OggS.{24}OpusHead",
    "ogg": rb"OggS",
    "mp3": rb"ID3|\xff[\xe2\xe3\xf2\xf3\xfa\xfb]",
    "m4a": rb"....ftyp",
    "webm": rb"\x1a\x45\xdf\xa3",
    "aiff": rb"FORM....AIF",
    "sph": rb"NIST_1A",
}
_RARER = (
    r"(?s)^(RIF[FX]|riff|RF64|fLaC|OggS|ID3|FORM|NIST_1A|caff|[.]snd"
    r"|....ftyp|\x1a\x45\xdf\xa3|\xff[\xe2\xe3\xf0-\xf5\xf8-\xfd]|#!AMR|\x30\x26\xb2\x75)"
)
_KINDS = re.compile(b"|".join(b"(?P<%b>%b)" % (kind.encode(), magic) for kind, magic in _MAGIC.items()), re.S)


class Shape(NamedTuple):
    rate: int
    frames: int
    channels: int

    @property
    def seconds(self) -> float:
        return self.frames / self.rate


def suffix_of(data: bytes | memoryview) -> str | None:
    """The usual file suffix of this audio, or None if it is not a kind that we know."""
    match = _KINDS.match(data)
    return match.lastgroup if match else None


class Lengths(NamedTuple):
    """Of some payloads."""

    seconds: np.ndarray  # NaN for the rarer kinds of audio, and for what is none
    misleads: np.ndarray  # its headers claim another length
    is_cut_short: np.ndarray


def lengths(payloads: pa.Array) -> Lengths:
    """Quickly, with no decoder."""
    _, offsets, data = payloads.buffers()
    ends = np.frombuffer(offsets, np.int32, len(payloads) + 1, 4 * payloads.offset)
    found = np.zeros((len(payloads), 2))
    measure(data or b"", ends.astype(np.int64), found)
    held, claimed = found.T
    return Lengths(np.where(held > 0, held, np.nan), held != claimed, claimed < 0)


def unmeasured(payloads: pa.Array, seconds: np.ndarray) -> list[int]:
    """The rows that `lengths` could not measure, and that look like audio all the same."""
    if not (rows := np.flatnonzero(np.isnan(seconds))).size:
        return []
    starts = pc.binary_slice(payloads, 0, 64).take(rows)
    known = pc.match_substring_regex(starts, _RARER).fill_null(False)
    return list(map(int, rows[known.to_numpy(zero_copy_only=False)]))


def _counted(data: Any) -> tuple[float, bool]:
    found = np.zeros(2)
    measure(data, np.array([0, len(data)], np.int64), found)
    view = memoryview(data).cast("B")
    return float(found[0]) or containers.amr_seconds(view), found[1] < 0 or containers.is_cut_short(view)


def _identity(source: str | bytes) -> Hashable:
    if isinstance(source, bytes):
        return xxhash.xxh3_128_digest(source)
    info = os.stat(source)
    return source, info.st_ino, info.st_size, info.st_mtime_ns


@lru_cache(256)
def _facts(_: Hashable) -> tuple[threading.Lock, list[Any]]:
    return threading.Lock(), []


def _once(find: Callable[[Any], T], source: str | bytes) -> T:
    """For all the parts of a recording. It keeps the answer, and not the audio."""
    lock, found = _facts((find, _identity(source)))
    with lock:
        if not found:
            found.append(find(source))
    answer: T = found[0]
    return answer


def _counted_in_file(path: str) -> tuple[int, float, bool]:
    if not (size := os.path.getsize(path)):
        return 0, 0, False
    with _mapping if size > _MAPPED_ALONE_BYTES else nullcontext():
        return size, *_counted(np.memmap(path, mode="r"))


def _count(source: str | bytes | memoryview) -> tuple[int, float, bool]:
    """Its bytes, its seconds or 0, and whether it is cut short."""
    return _once(_counted_in_file, source) if isinstance(source, str) else (len(source), *_counted(source))


def is_cut_short(source: str | bytes | memoryview) -> bool:
    """Whether it ends before the exact length that its header states. A placeholder or an estimate is none."""
    return _count(source)[2]


def seconds_of(data: bytes) -> float | None:
    """Of any kind of audio whose length can be known."""
    try:
        return _count(data)[1] or shape_of(data).seconds
    except BadRow:
        return None


class _Overstated:
    """A file that claims to be longer than it is. libsndfile reads no MP3 past the length that it estimates."""

    def __init__(self, data: Any) -> None:
        self._data, self._at = memoryview(data), 0

    def seek(self, offset: int, whence: int = 0) -> int:
        self._at = offset + (0, self._at, 64 * len(self._data))[whence]  # bit rates span less than that
        return self._at

    def tell(self) -> int:
        return self._at

    def read(self, size: int) -> bytes:
        data = bytes(self._data[self._at : self._at + size])
        if self._at > len(self._data):  # where the decoder looks for a tag
            data = bytes(size)
        self._at += len(data)
        return data


def _open(source: str | bytes) -> tuple[Any, Shape | None]:
    """The file, if libsndfile opens it, and its shape, if that is known without decoding. Raises OSError."""
    import soundfile  # loads libsndfile, which most imports never need

    size, seconds, _ = _count(source)
    try:
        file = soundfile.SoundFile(io.BytesIO(source) if isinstance(source, bytes) else os.fsencode(source))
        frames = round(seconds * file.samplerate)
        if file.subtype.startswith("MPEG"):
            if frames > file.frames:
                file.close()
                data = source if isinstance(source, bytes) else np.memmap(source, mode="r")
                file = soundfile.SoundFile(_Overstated(data))
            elif not frames:
                return file, None
        elif not frames and (
            file.frames > MAX_FRAMES_A_BYTE * size or (not file.frames and size > HEADER_BYTES)
        ):
            return file, None
        elif not frames or abs(frames - file.frames) <= WHOLE_WITHIN_S * file.samplerate:
            frames = file.frames
        elif file.format == "FLAC":  # a seek would go by the wrong total, and by the numbers of its frames
            file.seekable = lambda: False
    except (soundfile.SoundFileError, TypeError) as error:
        if isinstance(source, str) and getattr(error, "code", None) == _SYSTEM_ERROR:
            raise OSError(str(error)) from None
        return None, None
    return file, Shape(file.samplerate, frames, file.channels)


def shape_of(source: str | bytes) -> Shape:
    file, shape = _open(source)
    if file is not None:
        file.close()
    if shape:
        return shape
    rate, frames, channels = _once(decoding.measure, source)
    return Shape(rate, round(_count(source)[1] * rate) or frames, channels)


def is_cut_already(start: float, duration: float | None, length: float, slack: float = 0) -> bool:
    """Whether a file is as long as a segment that starts too late to lie within it."""
    if duration is None:
        return False
    apart = abs(length - duration)
    return apart < slack or (start > WHOLE_WITHIN_S and apart <= min(ROUNDING_S, start / 10))


def cut(source: str | bytes, segment: Segment) -> bytes | None:
    """The segment of a file or of its bytes, as WAV, or None if the segment is the whole file."""
    file, known = _open(source)
    with nullcontext() if file is None else file:
        try:
            shape = known or shape_of(source)
        except BadRow as error:
            if segment.is_uncut:
                return None
            raise BadRow(f"{error}, so it cannot be cut; --whole-recordings stores it uncut") from None
        if not (place := _place(segment, shape)) or segment.is_uncut:
            return None
        first, frames, channels = place
        try:
            is_exact = known and (file.subtype not in _LOSSY or file.format == "MP3")
            if is_exact or (segment.by_seek and file is not None):
                samples = _sought(file, shape, first, frames)
            else:
                samples = _decoded(source, file, shape, bool(known), first, frames)
        except RuntimeError as error:
            raise BadRow(f"its recording is damaged ({error})") from None
        if len(samples) == 0 or len(samples) < frames - ROUNDING_S * shape.rate:
            raise BadRow("its recording holds no audio at that time")
        return _wav(samples[:, channels], shape.rate)


def _place(segment: Segment, shape: Shape) -> tuple[int, int, list[int]] | None:
    """Its first frame, its frames and its channels, or None if it is the whole file."""
    start, length = segment.start, shape.seconds
    end = length if segment.duration is None else start + segment.duration
    misfit = f"it runs from {start:g} to {end:g} s, but its recording lasts {length:g} s"
    if is_cut_already(start, segment.duration, length, segment.slack):
        if segment.maybe_cut:
            return None
        raise BadRow(f"{misfit}; if the files are already cut, use --times ignore")
    if start >= length or end > length + OVERSHOOT_S:
        raise BadRow(misfit)
    every = list(range(shape.channels))
    channels = list(segment.channels or every)
    if max(channels) >= shape.channels:
        raise BadRow(f"it needs channel {max(channels)}, but its recording has {shape.channels}")
    if start == 0 and end >= length - WHOLE_WITHIN_S and channels == every:
        return None
    first = round(start * shape.rate)
    return first, min(round((end - start) * shape.rate), shape.frames - first), channels


def _sought(file: Any, shape: Shape, first: int, frames: int) -> Any:
    """A rerun must give the bytes that any release stored, so how this rounds cannot change."""
    if file.format == "WAV" and file.subtype == "PCM_24" and file.frames > shape.frames:
        raise BadRow("its recording does not say where its 24 bits lie in their 32, so it cannot be cut")
    lead = min(first, MP3_LEAD_FRAMES) if file.format == "MP3" else 0
    _skip(file, first - lead)
    # In one read: soundfile seeks after each.
    return _read_samples(file, lead + frames, is_rounded=file.format in ("OGG", "MP3"))[lead:]


def _decoded(source: str | bytes, file: Any, shape: Shape, is_known: bool, first: int, frames: int) -> Any:
    """From a decoding of the whole recording, since a seek may land elsewhere. One that lands rightly is kept."""

    def decode() -> Iterator[bytes]:
        for number, block in enumerate(_blocks(source, shape) if is_known else decoding.blocks(source)):
            yield block.dtype.char.encode() * (not number) + block.tobytes()

    copy = shelf.get(("decoded", _identity(source)), decode)
    with open(copy.path, "rb") as whole:
        kind = np.dtype(whole.read(1).decode() or "h")
        whole.seek(first * (width := kind.itemsize * shape.channels), os.SEEK_CUR)
        exact = np.frombuffer(whole.read(frames * width), kind).reshape(-1, shape.channels)
    decoded = copy.size // width  # Of streams that were joined, libsndfile knows only the first.
    if all(
        abs(decoded - each) > ROUNDING_S * shape.rate
        for each in {shape.frames, (file if is_known else shape).frames}
    ):
        raise BadRow(
            f"its recording lasts {shape.seconds:g} s but decodes to {decoded / shape.rate:g} s, "
            "so it cannot be cut exactly"
        )
    if file is not None:
        with suppress(RuntimeError):
            sought = _sought(file, shape, first, frames)
            is_alike = sought.shape == exact.shape and sought.dtype == kind == np.int16
            if is_alike and np.abs(sought - exact.astype(np.int32)).max(initial=0) <= SEEK_WITHIN_STEPS:
                return sought
    return exact


def _blocks(source: str | bytes, shape: Shape) -> Iterator[Any]:
    with _open(source)[0] as file:
        file.seekable = lambda: False  # or soundfile would seek after each read
        for done in range(0, shape.frames, _BLOCK_FRAMES):
            yield _read_samples(file, min(_BLOCK_FRAMES, shape.frames - done), is_rounded=True)


def _skip(file: Any, frames: int) -> None:
    if file.seekable():
        file.seek(frames)
        return
    for done in range(0, frames, 1 << 20):
        file.read(min(1 << 20, frames - done), "int16")


def _read_samples(file: Any, frames: int, is_rounded: bool) -> Any:
    """Keeps every bit of lossless audio. Lossy audio becomes 16-bit."""
    if is_rounded:
        return decoding.as_16_bits(file.read(frames, "float32", always_2d=True))
    return file.read(frames, _WIDE.get(file.subtype, "int16"), always_2d=True)


def _wav(samples: Any, rate: int) -> bytes:
    # Not libsndfile's writer, which stamps the time into float files: a rerun must give the same bytes.
    data, channels, width = samples.tobytes(), samples.shape[1], samples.itemsize
    if len(data) >= 1 << 31:
        raise BadRow("its segment is over 2 GiB")
    encoding = 3 if samples.dtype.kind == "f" else 1
    layout = struct.pack(
        "<HHIIHH", encoding, channels, rate, rate * channels * width, channels * width, 8 * width
    )
    header = struct.pack(
        "<4sI8sI16s4sI", b"RIFF", 36 + len(data), b"WAVEfmt ", 16, layout, b"data", len(data)
    )
    return header + bytes(data)
