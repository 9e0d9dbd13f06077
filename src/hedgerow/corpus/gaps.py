"""Finds where a block of zeros has taken the place of audio. Decoders pass over one, so all that follows comes early.

Silence and padding are zeros too. But they do not lie where a packet should begin.
"""

from __future__ import annotations

import math
import re
from collections.abc import Iterator
from contextlib import closing, suppress
from itertools import chain
from typing import Any

from hedgerow.corpus import containers, decoding, sound
from hedgerow.corpus.model import BadRow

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
        spans, start = [], len(view) - len(containers.unpadded(view))
        for packet in packets if _LONG_RUN.search(view, start) else ():
            at = packet.pos or 0
            if at > start and (end := len(view) - len(containers.unpadded(view[at:]))) - at > _LONG_BYTES:
                spans.append((start, at))
                start = end
        return [*spans, (start, len(view))]
    return []


def _first_among(packets: Iterator[Any], data: memoryview) -> float:
    seconds, last, sound_bytes = 0.0, None, containers.sound_bytes(data)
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
    hole, frame = len(containers.untagged(memoryview(head))), bytes(packet)
    if len(head) - hole <= 10 or not re.match(_FRESH, frame, re.S) or _fits_frames(hole, frame, packet):
        return False
    with closing(decoding.packets(bytes(data[len(head) : len(head) + _REACH_BYTES]))) as packets:
        return len({bytes(each)[2] >> 4 for each in packets if each.size >= len(frame) // 8}) == 1


def _before_audio(head: bytes) -> bytes:
    """What precedes the first packet, less headers, tags and padding."""
    rest = memoryview(head.partition(b"data")[2][4:] if head.startswith(b"RIFF") else head)
    while (padding := _PADDING.match(rest)) or len(containers.untagged(rest)) < len(rest):
        rest = rest[padding.end() :] if padding else containers.untagged(rest)
    return bytes(rest).rstrip(b"\0")
