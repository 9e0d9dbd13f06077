"""Flips bits in the revision numbers of an etcd database, which no checksum covers.

A record is its revision key (8 bytes, `_`, 8 bytes), and then a protocol buffer of the key, the creation's
revision, `mod_revision` and more. Records are found by that shape, so stale copies in free pages are hit too.
"""

import random
import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

DATABASE = Path("etcd/member/snap/db")
HOT_KEYS = (rb"ref/\w+/bulk/main", rb"log-end", rb"epoch", rb"ref/\w+/arena\d+/(?:left|right)")
REVISION_KEY_BYTES = 17
MAIN_BYTES = 8
LOW_BITS = 4  # Small changes give numbers that look right.


class Record(NamedTuple):
    revision: int  # the revision key, as a number
    offset: int
    mod_revision_offset: int


Flip = tuple[int, int]  # an offset, and a mask
Aim = Callable[[list[Record], random.Random], list[Flip]]


def records(database: bytes, keys: bytes) -> dict[bytes, list[Record]]:
    """Each matching key's records, oldest first."""
    found = defaultdict(list)
    for match in re.finditer(rb"hedgerow/(%b)\x10[\x80-\xff]*[\x00-\x7f]\x18" % keys, database):
        offset = match.start() - 2 - REVISION_KEY_BYTES
        revision = database[offset : offset + REVISION_KEY_BYTES]
        if revision[MAIN_BYTES : MAIN_BYTES + 1] == b"_":
            found[match[1]].append(Record(int.from_bytes(revision), offset, match.end()))
    return {key: sorted(own) for key, own in found.items()}


def _newest(own: list[Record]) -> Iterator[Record]:
    return (record for record in own if record.revision == own[-1].revision)


def mod_revision(own: list[Record], rng: random.Random) -> list[Flip]:
    """This member then judges a transaction's guard otherwise than the rest."""
    mask = 1 << rng.randrange(LOW_BITS)
    return [(record.mod_revision_offset, mask) for record in _newest(own)]


def revision_key(own: list[Record], rng: random.Random) -> list[Flip]:
    """Gives an older record the newest one's revision key, if one bit does it. Otherwise hides the newest."""
    for older in reversed(own):
        if (difference := older.revision ^ own[-1].revision).bit_count() == 1:
            byte, bit = divmod(difference.bit_length() - 1, 8)
            copies = (record for record in own if record.revision == older.revision)
            return [(record.offset + REVISION_KEY_BYTES - 1 - byte, 1 << bit) for record in copies]
    mask = 1 << rng.randrange(LOW_BITS)
    return [(record.offset + MAIN_BYTES - 1, mask) for record in _newest(own)]


class Flipper:
    """Hits the newest record of some keys, each record once."""

    def __init__(self, data: Path, keys: bytes, aim: Aim, rng: random.Random) -> None:
        self._path, self._keys, self._aim, self._rng = data / DATABASE, keys, aim, rng
        self._hit: set[int] = set()

    def strike(self) -> None:
        try:
            file = open(self._path, "r+b", buffering=0)  # noqa: SIM115
        except FileNotFoundError:  # The member is being replaced.
            return
        with file:
            database = file.read()
            for own in records(database, self._keys).values():
                if own[-1].revision in self._hit:
                    continue
                self._hit.add(own[-1].revision)
                for offset, mask in self._aim(own, self._rng):
                    # A free page may have been used again since it was read.
                    around = slice(offset - REVISION_KEY_BYTES, offset + 1)
                    file.seek(around.start)
                    if file.read(REVISION_KEY_BYTES + 1) == database[around]:
                        file.seek(offset)
                        file.write(bytes([database[offset] ^ mask]))
