"""Flips single bits where a member's journal records the keys that change most, and leaves the rest intact.

A file of batches is a run of frames. In each, every position is an epoch, a revision and a digest of 16 bytes: first
that which is committed, then the start and the end of the first batch. The changes follow, as a map in MessagePack.
"""

import random
import re
from collections.abc import Callable
from pathlib import Path

BATCHES = "journal/batches-" + "[0-9]" * 8
HOT_KEYS = (rb"ref/\w+/bulk/main", rb"log-end", rb"epoch", rb"ref/\w+/arena\d+/(?:left|right)")
FRAME = b"HJF1"
DIGEST = re.compile(rb"\xc4\x10.{16}", re.DOTALL)
LOW_BITS = 4  # Small changes give numbers that look right.
TAIL_BYTES = 4 << 20

Aim = Callable[[bytes, re.Match[bytes]], int]
"""The offset to hit, given a key's newest record. The match ends where the value begins."""


def value(content: bytes, record: re.Match[bytes]) -> int:
    """The last byte of the key's value."""
    return record.end() + record["length"][0] - 1


def revision(content: bytes, record: re.Match[bytes]) -> int:
    """The low byte of the revision at which the first batch in that record's frame ends."""
    _, _, end, *_ = DIGEST.finditer(content, content.rfind(FRAME, 0, record.start()), record.start())
    return end.start() - 1


def newest(content: bytes, keys: bytes) -> list[re.Match[bytes]]:
    """The last record of each matching key, in the file's tail."""
    start = content.find(FRAME, max(0, len(content) - TAIL_BYTES))
    record = re.compile(rb"(?P<key>%b)\xc4(?P<length>[^\x00])" % keys)
    return list({found["key"]: found for found in record.finditer(content, max(start, 0))}.values())


class Flipper:
    """Hits the newest record of some keys, each place once."""

    def __init__(self, data: Path, keys: bytes, aim: Aim, rng: random.Random) -> None:
        self._data, self._keys, self._aim, self._rng = data, keys, aim, rng
        self._hit: set[tuple[Path, int]] = set()

    def strike(self) -> None:
        try:
            path = max(self._data.glob(BATCHES))
            with open(path, "r+b", buffering=0) as file:
                content = file.read()
                for record in newest(content, self._keys):
                    offset = self._aim(content, record)
                    if offset < len(content) and (path, offset) not in self._hit:
                        self._hit.add((path, offset))
                        file.seek(offset)
                        file.write(bytes([content[offset] ^ 1 << self._rng.randrange(LOW_BITS)]))
        except (ValueError, FileNotFoundError):  # Its files are being replaced, or other damage came first.
            return
