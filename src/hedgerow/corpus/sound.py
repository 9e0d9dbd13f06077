"""The little that hedgerow knows about audio: naming it, measuring it and cutting it."""

from __future__ import annotations

import io
import os
import re
import threading
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager, nullcontext
from functools import lru_cache
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from hedgerow.corpus import decoding
from hedgerow.corpus._lengths import measure
from hedgerow.corpus.model import BadRow

WHOLE_WITHIN_S = 0.01  # manifests round their times
ROUNDING_S = 0.1  # how far a stated duration may be from a measured one: decoders pad differently
OVERSHOOT_S = 0.5  # how far a segment may run past its recording, as in Kaldi
# An encoder on a pipe cannot go back to state the length, and leaves 0 or a huge number.
MAX_FRAMES_A_BYTE = 4096
HEADER_BYTES = 1024
_MAPPED_ALONE_BYTES = 16 << 20
_MP3_FRAME_BYTES = 1441  # at most
_SYSTEM_ERROR = 2  # libsndfile's code
_DAMAGED = -2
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
    is_broken: np.ndarray  # cut short, or found damaged


def lengths(payloads: pa.Array, verifies: bool = False) -> Lengths:
    """Quickly, with no decoder."""
    _, offsets, data = payloads.buffers()
    ends = np.frombuffer(offsets, np.int32, len(payloads) + 1, 4 * payloads.offset)
    found = np.zeros((len(payloads), 2))
    measure(data or b"", ends.astype(np.int64), found, verifies)
    held, claimed = found.T
    return Lengths(np.where(held > 0, held, np.nan), held != claimed, claimed < 0)


def unmeasured(payloads: pa.Array, seconds: np.ndarray) -> list[int]:
    """The rows that `lengths` could not measure, and that look like audio all the same."""
    if not (rows := np.flatnonzero(np.isnan(seconds))).size:
        return []
    starts = pc.binary_slice(payloads, 0, 64).take(rows)
    known = pc.match_substring_regex(starts, _RARER).fill_null(False)
    return list(map(int, rows[known.to_numpy(zero_copy_only=False)]))


def _measured(data: Any, verifies: bool = False) -> np.ndarray:
    measure(data, np.array([0, len(data)], np.int64), found := np.zeros(2), verifies)
    return found


def _counted(data: Any) -> tuple[float, bool]:
    found, view = _measured(data), memoryview(data).cast("B")
    return float(found[0]) or decoding.amr_seconds(view), found[1] < 0 or decoding.is_cut_short(view)


def identity(source: str | bytes) -> Hashable:
    if isinstance(source, bytes):
        return xxhash.xxh3_128_digest(source)
    info = os.stat(source)
    return source, info.st_ino, info.st_size, info.st_mtime_ns, info.st_ctime_ns


@lru_cache(512)
def _facts(_: Hashable) -> tuple[threading.Lock, list[Any]]:
    return threading.Lock(), []


def once(find: Callable[[Any], T], source: str | bytes) -> T:
    """For all the parts of a recording. It keeps the answer, and not the audio."""
    lock, found = _facts((find, identity(source)))
    with lock:
        if not found:
            found.append(find(source))
    answer: T = found[0]
    return answer


@contextmanager
def mapped(source: str | bytes) -> Iterator[Any]:
    if isinstance(source, bytes):
        yield source
        return
    size = os.path.getsize(source)
    with _mapping if size > _MAPPED_ALONE_BYTES else nullcontext():
        yield np.memmap(source, mode="r") if size else b""


def _counted_in_file(path: str) -> tuple[int, float, bool]:
    with mapped(path) as data:
        return len(data), *_counted(data)


def is_damaged(source: str | bytes) -> bool:
    """Whether it fails a checksum of its own. Only FLAC and Ogg are sure to have them."""
    with mapped(source) as data:
        return bool(_measured(data, verifies=True)[1] == _DAMAGED)


def change_of_rate(source: str | bytes) -> float:
    """After how many seconds an MP3 first has another rate, or infinity."""
    with mapped(source) as data:
        held, claimed = _measured(data)
    return float(claimed if claimed < held else np.inf)


def _count(source: str | bytes | memoryview) -> tuple[int, float, bool]:
    """Its bytes, its seconds or 0, and whether it is cut short."""
    return once(_counted_in_file, source) if isinstance(source, str) else (len(source), *_counted(source))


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


def opened(source: str | bytes) -> tuple[Any, Shape | None]:
    """The file, if libsndfile opens it, and its shape, if that is known without decoding. Raises OSError."""
    import soundfile  # loads libsndfile, which most imports never need

    from hedgerow.corpus.sound_files import CheckedFile

    size, seconds, _ = _count(source)
    try:
        file = (
            soundfile.SoundFile(io.BytesIO(source))
            if isinstance(source, bytes)
            else CheckedFile(os.fsencode(source))
        )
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


def from_its_header(source: str | bytes) -> bytes | None:
    """An MP3 from its Xing frame on, if padding lies before that. FFmpeg would then keep the encoder's delay."""
    if not (first := once(decoding.first_frame_at, source)):
        return None
    with mapped(source) as data:
        tag = len(data) - len(decoding.untagged(memoryview(data)))
        header = decoding.XING_FRAME.search(data, max(tag, first - _MP3_FRAME_BYTES), first + 42)
        return bytes(data[header.start() :]) if header and header.start() > tag else None


def shape_of(source: str | bytes) -> Shape:
    file, shape = opened(source)
    if file is not None:
        file.close()
    if shape:
        return shape
    if bare := from_its_header(source):
        return shape_of(bare)
    rate, frames, channels = once(decoding.measure, source)
    return Shape(rate, round(_count(source)[1] * rate) or frames, channels)


def is_cut_already(start: float, duration: float | None, length: float, slack: float = 0) -> bool:
    """Whether a file is as long as a segment that starts too late to lie within it."""
    if duration is None:
        return False
    apart = abs(length - duration)
    return apart < slack or (start > WHOLE_WITHIN_S and apart <= min(ROUNDING_S, start / 10))


def is_read_short(data: bytes) -> bool:
    """Whether a program that reads it through libsndfile gets less than it holds."""
    import soundfile

    try:
        return bool(soundfile.info(io.BytesIO(data)).duration < shape_of(data).seconds - ROUNDING_S)
    except soundfile.SoundFileError:
        return False
