"""Finds the copies and fragments on a node's disk, by docs/reference/format.md and not by the store's own reader."""

import contextlib
import os
import random
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3
from xxhash import xxh3_64_digest, xxh3_64_intdigest

RECORD = re.compile(b"[\xff\0]hedgerw")
FILE = re.compile("([0-9a-f]{48})([0-9a-f]{4})?")
RECORD_HEADER_BYTES = 48
HEADER_BYTES = 64
IS_FRAGMENT = 1 << 31
WHOLE = b"\1\0"


class Fragment(NamedTuple):
    """With k = 1 it is a whole copy."""

    name: str
    k: int
    number: int
    path: Path
    offset: int
    stored: bytes

    @property
    def object_bytes(self) -> int:
        return len(self.stored) if self.k == 1 else int.from_bytes(self.stored[32:40], "little")

    @property
    def body(self) -> bytes:
        return self.stored if self.k == 1 else self.stored[HEADER_BYTES:]

    def is_sound(self) -> bool:
        if self.k == 1:
            return is_named(self.name, self.stored)
        fields = b"\xffhedgef1" + bytes.fromhex(self.name) + self.stored[32:40]
        seal = xxh3_64_intdigest(fields := fields + bytes((self.k, self.number)) + bytes(6))
        sums = seal.to_bytes(8, "little") + xxh3_64_intdigest(self.body, seal).to_bytes(8, "little")
        return self.stored.startswith(fields + sums)


def is_named(name: str, content: bytes) -> bool:
    return blake3(content).hexdigest(20) == name[8:]


def on_disk(data: Path) -> Iterator[Fragment]:
    """The node may be running."""
    for epoch in data.glob("objects/" + 8 * "[0-9a-f]"):
        for path in (Path(parent, name) for parent, _, names in os.walk(epoch) for name in names):
            yield from in_file(path)


def in_file(path: Path) -> Iterator[Fragment]:
    with contextlib.suppress(FileNotFoundError):
        if path.name == "log":
            yield from _records(path)
        elif named := FILE.fullmatch(path.name):
            k, number = bytes.fromhex(named[2]) if named[2] else WHOLE
            yield Fragment(named[1], k, number, path, 0, path.read_bytes())


def sound_names(path: Path) -> set[str]:
    return {it.name for it in in_file(path) if it.is_sound()}


def _records(log: Path) -> Iterator[Fragment]:
    content, epoch = log.read_bytes(), log.parent.name
    for found in RECORD.finditer(content):
        start = found.start() + RECORD_HEADER_BYTES
        header = b"\xff" + content[found.start() + 1 : start]
        is_fragment, length = divmod(int.from_bytes(header[28:32], "little"), IS_FRAGMENT)
        end = start + length
        if header[40:] == content[end : end + 8] == xxh3_64_digest(header[:40], int(epoch, 16)):
            k, number = header[32:34] if is_fragment else WHOLE
            yield Fragment(epoch + header[8:28].hex(), k, number, log, start, content[start:end])


def spoil(fragment: Fragment, sibling: Fragment, rng: random.Random) -> None:
    """Flips a bit of its header or its body, or writes another fragment of its object in its place."""
    spoilt = bytearray(fragment.stored)
    if rng.random() < 0.3 and sibling.stored != spoilt and len(sibling.stored) == len(spoilt):
        spoilt[:] = sibling.stored
    else:
        spoilt[rng.randrange(min(rng.choice((HEADER_BYTES, len(spoilt))), len(spoilt)))] ^= (
            1 << rng.randrange(8)
        )
    with contextlib.suppress(FileNotFoundError), open(fragment.path, "r+b", buffering=0) as file:
        if os.pread(file.fileno(), len(spoilt), fragment.offset) == fragment.stored:
            os.pwrite(file.fileno(), spoilt, fragment.offset)
