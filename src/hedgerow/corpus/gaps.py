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
_NEVER_ZERO = "mp3", "mp2", "aac", "opus", "alac", "flac", "ac3", "eac3"
_PADDING = re.compile(rb"(?s)\0++(?=ID3|TAG|APE|\xff[\xf2\xf3\xfa\xfb\xe2\xe3]..\0)")
"""Zeros before a tag, or before an MP3 that needs no earlier frame."""
_UNTIMED = "mp3", "aac", "wav"
"""Their packets are timed by counting them."""


def first_gap(source: str | bytes) -> float:
    """After how many seconds, or infinity."""
    if sound.is_damaged(source):
        return 0
    with sound.mapped(source) as data, suppress(BadRow), closing(decoding.packets(source)) as packets:
        if _RUN.search(view := memoryview(data)):
            return _first_among(packets, view)
    return math.inf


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
    if is_framed and _PADDING.match(body):
        return False
    return len(body) - len(rest) + len(before) - len(before.rstrip(b"\0")) >= _RUN_BYTES


def _follows_a_loss(packet: Any, last: Any, data: memoryview) -> bool:
    """Whether the demuxer passed over zeros to find it."""
    kind = packet.stream.container.format.name
    if kind in _UNTIMED and not last:
        return bool(_LONG_RUN.search(_before_audio(bytes(data[: packet.pos or 0]))))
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


def _before_audio(head: bytes) -> bytes:
    """What precedes the first packet, less headers, tags and padding."""
    rest = memoryview(head.partition(b"data")[2][4:] if head.startswith(b"RIFF") else head)
    while (padding := _PADDING.match(rest)) or len(containers.untagged(rest)) < len(rest):
        rest = rest[padding.end() :] if padding else containers.untagged(rest)
    return bytes(rest).rstrip(b"\0")
