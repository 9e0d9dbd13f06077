"""Cuts a part out of a recording, and finds the damage that would shift it.

A row with times gets that part of its recording as a WAV payload. Lossless audio keeps every bit, and lossy
audio becomes 16-bit. Surround sound takes WAV's order of channels, unless the row numbers them. Times and
lengths count the samples of its first track, as decoded from the start, whatever its timestamps say. A part
that cannot be cut exactly is reported, as is one that ends over 0.5 s after its audio.
"""

from __future__ import annotations

import io
import math
import re
import struct
from collections.abc import Callable, Iterator
from contextlib import closing, nullcontext, suppress
from itertools import chain
from typing import Any

import numpy as np

from hedgerow.corpus import decoding, shelf, sound
from hedgerow.corpus.model import BadRow, Segment
from hedgerow.corpus.sound import (
    OVERSHOOT_S,
    ROUNDING_S,
    WHOLE_WITHIN_S,
    Shape,
    change_of_rate,
    from_its_header,
    identity,
    is_cut_already,
    mapped,
    once,
    opened,
    shape_of,
)

# ------------------------------------------------------------------------------------------------------------
# Cuts a part out of a recording, by the clock of a decoding from its start. See `journal/one-clock-for-audio.md`.

# An MP3 frame keeps up to 511 bytes in the frames before it, so decoding must start this much earlier.
MP3_LEAD_FRAMES = 90 * 576
# After a seek to the right sample, a lossy decoder may be this far, in steps of 32,768, from one that began at 0.
SEEK_WITHIN_STEPS = 256
_BLOCK_FRAMES = 1 << 16
_LOSSY = ("VORBIS", "OPUS", "MPEG_LAYER_I", "MPEG_LAYER_II", "MPEG_LAYER_III")
# Where Vorbis has each channel of WAV (Vorbis I, 4.3.9). libsndfile leaves them so, and FFmpeg moves them itself.
_WAV_ORDER = {
    3: [0, 2, 1],
    5: [0, 2, 1, 3, 4],
    6: [0, 2, 1, 5, 3, 4],
    7: [0, 2, 1, 6, 5, 3, 4],
    8: [0, 2, 1, 7, 5, 6, 3, 4],
}
_WIDE = {"FLOAT": "float32", "DOUBLE": "float64"} | dict.fromkeys(
    ("PCM_24", "PCM_32", "ALAC_20", "ALAC_24", "ALAC_32", "DWVW_24"), "int32"
)


def cut(source: str | bytes, segment: Segment) -> bytes | None:
    """The segment of a file or of its bytes, as WAV, or None if the segment is the whole file."""
    file, known = opened(source)
    with nullcontext() if file is None else file:
        if not known and (bare := from_its_header(source)):
            return cut(bare, segment)
        try:
            shape = known or shape_of(source)
        except BadRow as error:
            if segment.is_uncut:
                return None
            raise BadRow(f"{error}, so it cannot be cut; --whole-recordings stores it uncut") from None
        if not (place := _place(segment, shape)):
            return None
        first, frames, channels = place
        may_skip = not segment.by_seek and (not known or file.subtype in _LOSSY)
        if may_skip and (first + frames) / shape.rate > once(first_gap, source):
            raise BadRow("its recording is damaged before it ends, so it cannot be cut exactly")
        if segment.is_uncut:
            return None
        if (
            known
            and file.format == "MP3"
            and not segment.by_seek
            and (first + frames) / shape.rate > once(change_of_rate, source) + ROUNDING_S
        ):
            raise BadRow("its recording changes its rate before it ends, so it cannot be cut exactly")
        if known and file.format == "FLAC" and first + frames > file.frames:
            known = None  # Of joined pieces, libsndfile reads only the first.
        try:
            is_exact = known and (file.subtype not in _LOSSY or file.format == "MP3")
            if known and may_skip and file.format == "MP3" and (bare := without_long_padding(source)):
                with opened(bare)[0] as other:
                    samples = _as_sought(_sought(other, shape, first, frames), file, shape, first, frames)
            elif is_exact or (segment.by_seek and file is not None):
                samples = _sought(file, shape, first, frames)
            else:
                samples = _decoded(source, file, shape, bool(known), first, frames)
        except RuntimeError as error:
            raise BadRow(f"its recording is damaged ({error})") from None
        if segment.by_seek and file is not None and file.subtype.startswith(("ALAC", "DWVW")):
            samples = (samples >> 8 * samples.itemsize - 16).astype("<i2")  # They kept only 16 bits of these.
        if len(samples) == 0 or len(samples) < frames - ROUNDING_S * shape.rate:
            raise BadRow("its recording holds no audio at that time")
        if (
            known
            and not (segment.channels or segment.is_numbered or segment.by_seek)
            and _is_surround(source, file)
        ):
            channels = _WAV_ORDER[shape.channels]
        return _wav(samples[:, channels], shape.rate)


def as_wav(data: bytes) -> bytes:
    """All of a clip, with 16 bits a sample, which every browser plays."""
    file, known = opened(data)
    with nullcontext() if file is None else file:
        shape = known or shape_of(data)
        try:
            if known:
                return _wav(_read_samples(file, shape.frames, is_rounded=True), shape.rate)
            return _wav(_decoded(data, file, shape, False, 0, shape.frames), shape.rate)
        except RuntimeError as error:
            raise BadRow(f"its audio is damaged ({error})") from None


def _is_surround(source: str | bytes, file: Any) -> bool:
    """Opus has the order of Vorbis only in its family 1 (RFC 7845, 5.1.1). Its other channels stand for no speakers."""
    if file.channels not in _WAV_ORDER or file.subtype not in ("VORBIS", "OPUS"):
        return False
    with mapped(source) as data:
        return file.subtype == "VORBIS" or bool(re.match(rb"(?s).{28}OpusHead.{10}\x01", bytes(data[:64])))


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


class _Decoding:
    """All the samples of a recording, on the shelf."""

    def __init__(self, source: str | bytes, blocks: Callable[[Any], Iterator[Any]], channels: int) -> None:
        def decode() -> Iterator[bytes]:
            for number, block in enumerate(blocks(source)):  # The first byte gives their type.
                yield block.dtype.char.encode() * (not number) + block.tobytes()

        self._copy, self._channels = shelf.get((blocks, identity(source)), decode), channels
        with open(self._copy.path, "rb") as file:
            self._kind = np.dtype(file.read(1).decode() or "h")
        self._width = self._kind.itemsize * channels
        self.frames = self._copy.size // self._width

    def read(self, first: int, frames: int) -> Any:
        with open(self._copy.path, "rb") as file:
            file.seek(1 + first * self._width)
            return np.frombuffer(file.read(frames * self._width), self._kind).reshape(-1, self._channels)


def _decoded(source: str | bytes, file: Any, shape: Shape, is_known: bool, first: int, frames: int) -> Any:
    """From a decoding of the whole recording, since a seek may land elsewhere."""
    lengths = [shape.frames, (file if is_known else shape).frames]
    if is_known and file.format == "OGG":  # Of joined streams, libsndfile reads the first.
        source = before_damage(source) or source
        lengths = [once(each, source).frames for each in (shape_of, _first_shape)]
    trimmed = once(_trimmed_frames, source) if is_known and file.subtype == "VORBIS" else 0
    if trimmed and shape.channels > 2:  # The two decoders order them differently.
        raise BadRow("its recording was trimmed and has over two channels, so it cannot be cut exactly")
    whole = _Decoding(
        source,
        _blocks if is_known and not trimmed else _first_blocks if trimmed else decoding.blocks,
        shape.channels,
    )
    if all(abs(whole.frames - trimmed - each) > ROUNDING_S * shape.rate for each in lengths):
        raise BadRow(
            f"its recording lasts {shape.seconds:g} s but decodes to {whole.frames / shape.rate:g} s, "
            "so it cannot be cut exactly"
        )
    return _as_sought(whole.read(trimmed + first, frames), file, shape, first, frames)


def _as_sought(exact: Any, file: Any, shape: Shape, first: int, frames: int) -> Any:
    """A seek that lands rightly is kept, since earlier releases stored it."""
    with suppress(RuntimeError):
        if file is not None and _are_alike(sought := _sought(file, shape, first, frames), exact):
            return sought
    return exact


def _trimmed_frames(source: str | bytes) -> int:
    """Those that Vorbis holds from before its time 0. libsndfile keeps them, and drops some later ones instead."""
    shape = shape_of(stream := _first_stream(source))
    if (excess := decoding.measure(stream)[1] - shape.frames) <= 0:
        return 0
    ours, theirs = (_Decoding(source, each, shape.channels) for each in (_blocks, _first_blocks))
    for first in range(0, ours.frames, _BLOCK_FRAMES):
        block = ours.read(first, _BLOCK_FRAMES)
        if not _are_alike(block[:, 0], theirs.read(first, len(block))[:, 0]):
            return excess
    return 0  # The excess is padding at its end.


def _first_stream(source: str | bytes) -> str | bytes:
    with mapped(source) as data:
        return source if (size := decoding.first_stream_bytes(data)) == len(data) else bytes(data[:size])


def _first_shape(source: str | bytes) -> Shape:
    return shape_of(_first_stream(source))


def _first_blocks(source: str | bytes) -> Iterator[Any]:
    return decoding.blocks(_first_stream(source))


def _are_alike(one: Any, other: Any) -> bool:
    """A quiet recording allows less, or any two stretches of it would be."""
    if one.shape != other.shape or not one.dtype == other.dtype == np.int16:
        return False
    wide = other.astype(np.int32)
    return bool(
        np.abs(wide - one).max(initial=0) <= min(SEEK_WITHIN_STEPS, 1 + np.abs(wide).max(initial=0) // 16)
    )


def _blocks(source: str | bytes) -> Iterator[Any]:
    file, shape = opened(source)
    if not shape:
        raise OSError("it changed while it was read")
    if file.subtype == "OPUS":
        file.close()
        with mapped(source) as data:
            whole = bytes(data)
        file = type(file)(io.BytesIO(decoding.retimed(whole)))
    with file:
        file.seekable = lambda: False  # or soundfile would seek after each read
        for done in range(0, shape.frames, _BLOCK_FRAMES):
            yield _read_samples(file, min(_BLOCK_FRAMES, shape.frames - done), is_rounded=True)


def _skip(file: Any, frames: int) -> None:
    if file.seekable():
        if file.seek(frames) > file.frames:
            raise RuntimeError("a seek went past its end")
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


# ------------------------------------------------------------------------------------------------------------
# Finds where a block of zeros has taken the place of audio. Decoders pass over one, so all that follows comes early.
#
# Silence and padding are zeros too. But they do not lie where a packet should begin.

_RUN_BYTES = len(decoding.ZEROS)
_RUN, _LONG_RUN = re.compile(decoding.ZEROS), re.compile(bytes(256))
_REACH_BYTES = 1 << 16
_LONG_BYTES = 1000
_NEVER_ZERO = "mp3", "mp2", "aac", "opus", "alac", "flac", "ac3", "eac3"
_FRESH = rb"(?:\xff[\xf2\xf3\xfa\xfb\xe2\xe3]..\0|\xff[\xf4\xf5\xfc\xfd])"
"""A frame that needs no earlier one, as none of MP2 does."""
_PADDING = re.compile(rb"(?s)\0++(?=ID3|TAG|APE|%b)" % _FRESH)
_UNTIMED = "mp3", "aac", "wav"
"""Their packets are timed by counting them."""


def first_gap(source: str | bytes) -> float:
    """After how many seconds, or infinity."""
    if (intact := before_damage(source)) is not None:
        return sound.seconds_of(intact) or 0
    with sound.mapped(source) as data, suppress(BadRow), closing(decoding.packets(source)) as packets:
        if _RUN.search(view := memoryview(data)):
            return _first_among(packets, view)
    return math.inf


def before_damage(source: str | bytes) -> bytes | None:
    """None unless it fails a checksum. Then the pages of Ogg before the first bad one, and nothing of another kind."""
    if not sound.once(sound.is_damaged, source):
        return None
    size = sound.once(_intact_bytes, source)
    with sound.mapped(source) as data:
        return bytes(data[:size])


def _intact_bytes(source: str | bytes) -> int:
    with sound.mapped(source) as data:
        at, view = 0, memoryview(data)
        while (body := at + 27) <= len(view) and bytes(view[at : at + 5]) == b"OggS\0":  # RFC 3533, 6
            end = body + view[body - 1] + sum(view[body : body + view[body - 1]])
            if end > len(view) or sound.is_damaged(bytes(view[at:end])):
                break
            at = end
        return at


def without_long_padding(mp3: str | bytes) -> bytes | None:
    """None if it has none between its frames. libsndfile stops at a KiB of it, or loses a frame there."""
    if len(spans := sound.once(_between_padding, mp3)) < 2:
        return None
    with sound.mapped(mp3) as data:
        return b"".join(data[start:end] for start, end in spans)


def _between_padding(mp3: str | bytes) -> list[tuple[int, int]]:
    with sound.mapped(mp3) as data, suppress(BadRow), closing(decoding.packets(mp3)) as packets:
        view = memoryview(data)
        spans, start = [], len(view) - len(decoding.unpadded(view))
        for packet in packets if _LONG_RUN.search(view, start) else ():
            at = packet.pos or 0
            if at > start and (end := len(view) - len(decoding.unpadded(view[at:]))) - at > _LONG_BYTES:
                spans.append((start, at))
                start = end
        return [*spans, (start, len(view))]
    return []


def _first_among(packets: Iterator[Any], data: memoryview) -> float:
    seconds, last, sound_bytes = 0.0, None, decoding.sound_bytes(data)
    for packet in (each for each in packets if each.size):
        if (packet.pos or 0) > sound_bytes or _is_zeroed(packet, last) or _follows_a_loss(packet, last, data):
            return seconds if any(any(bytes(each)) for each in chain([packet], packets)) else math.inf
        seconds += float((last.duration or 0) * last.time_base) if last else 0
        last = packet
    return math.inf


def _is_zeroed(packet: Any, last: Any) -> bool:
    body, is_framed = bytes(packet), packet.stream.container.format.name in _UNTIMED
    if all(body[:3]) or packet.stream.codec_context.codec.canonical_name not in _NEVER_ZERO:
        return False
    if body[0]:
        return is_framed and bool(_RUN.match(body, 2))
    rest, before = body.lstrip(b"\0"), bytes(last or b"")
    if is_framed and _PADDING.match(body) and not _fits_frames(len(body) - len(rest), rest, packet):
        return False
    return len(body) - len(rest) + len(before) - len(before.rstrip(b"\0")) >= _RUN_BYTES


def _fits_frames(size: int, frame: bytes, packet: Any) -> bool:
    """Whether so many bytes before this frame are what some more of its kind would take. Padding has any size."""
    if not frame.startswith(b"\xff") or decoding.XING_FRAME.match(frame):
        return False
    each = (
        float(packet.stream.codec_context.bit_rate or 0)
        * float((packet.duration or 0) * packet.time_base)
        / 8
    )
    each = each if abs(each - len(frame)) < 1 else len(frame)  # At some rates, every few have a byte more.
    return abs(size - round(size / each) * each) < 1


def _follows_a_loss(packet: Any, last: Any, data: memoryview) -> bool:
    """Whether the demuxer passed over zeros to find it."""
    kind = packet.stream.container.format.name
    if kind in _UNTIMED and not last:
        head = bytes(data[: packet.pos or 0])
        return bool(_LONG_RUN.search(_before_audio(head))) and not _is_first(packet, head, data)
    if kind == "aac":
        return bool(
            packet.pos - (end := last.pos + last.size) >= _RUN_BYTES and not data[end + 1] & data[end]
        )
    if kind not in ("asf", "mpegts") or packet.pos is None or packet.pts is None:
        return False
    due = (last.pts or 0) + 1.5 * (last.duration or 0) if last else 0
    return packet.pts > due and bool(
        _LONG_RUN.search(data, max(0, packet.pos - _REACH_BYTES), packet.pos + 256)
    )


def _is_first(packet: Any, head: bytes, data: memoryview) -> bool:
    """Whether no frames can have lain between a tag and this one. That shows only if they all have one size."""
    hole, frame = len(decoding.untagged(memoryview(head))), bytes(packet)
    if len(head) - hole <= 10 or not re.match(_FRESH, frame, re.S) or _fits_frames(hole, frame, packet):
        return False
    with closing(decoding.packets(bytes(data[len(head) : len(head) + _REACH_BYTES]))) as packets:
        return len({bytes(each)[2] >> 4 for each in packets if each.size >= len(frame) // 8}) == 1


def _before_audio(head: bytes) -> bytes:
    """What precedes the first packet, less headers, tags and padding."""
    rest = memoryview(head.partition(b"data")[2][4:] if head.startswith(b"RIFF") else head)
    while (padding := _PADDING.match(rest)) or len(decoding.untagged(rest)) < len(rest):
        rest = rest[padding.end() :] if padding else decoding.untagged(rest)
    return bytes(rest).rstrip(b"\0")
