"""Reads ranges of objects straight from the copies and fragments on this disk, for callers who check the bytes."""

import os
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from hedgerow.errors import Unavailable
from hedgerow.storage import _at_hand
from hedgerow.storage.coding.fragments import HEADER_BYTES, Fragment
from hedgerow.storage.coding.keys import WHOLE, Held, held_of, key_of
from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.object_logs import records
from hedgerow.storage.object_logs.listing import Listing
from hedgerow.storage.object_logs.objects import LoggedObjects
from hedgerow.storage.objects import epoch_of, hash_of


class Body(NamedTuple):
    """Where this disk has its part of an object."""

    cut: Cut
    start: int
    stop: int
    """The range of the object that it has, which is empty for parity."""
    file: str
    shift: int
    """What to add to an offset in the object, for that in the file."""
    header_at: int
    header: bytes
    """That of its record, if it lies in a log. A log may be made anew, with other objects in the same places."""


class Range(NamedTuple):
    body: Body
    offset: int
    room: memoryview


class Bodies(LoggedObjects):
    async def locate(self, likely: Mapping[str, Sequence[Held]]) -> dict[str, Body]:
        """Those of these objects that have a record in a log, or a file for one of their `likely` fragments."""

        def work() -> dict[str, Body]:
            found = {}
            for name, candidates in likely.items():
                with suppress(OSError, Unavailable):
                    if body := self._locate(name, candidates):
                        found[name] = body
            return found

        return await self._in_thread("read", work)

    def fill_at_hand(self, ranges: Sequence[Range]) -> list[int]:
        """Fill what the page cache has. Returns the indexes of the rest."""
        return _fill(ranges, waits=False)

    async def fill(self, ranges: Sequence[Range]) -> list[int]:
        """Returns the indexes of those that could not be read."""
        return await self._in_thread("read", partial(_fill, ranges, waits=True))

    def _locate(self, name: str, candidates: Sequence[Held]) -> Body | None:
        likely = [key_of(name, held) for held in candidates]

        def logged(listing: Listing) -> Body | None:
            """For a while after a move, the log has this node's old fragment too."""
            file, found = self.log_file(epoch_of(name)), listing.find_all({hash_of(name)})
            keyed = [(name + it.digest[records.DIGEST_BYTES :].hex(), it) for it in found]
            for key, record in sorted(keyed, key=lambda each: each[0] not in likely):
                header = os.pread(descriptor := listing.log.descriptor, records.HEADER_BYTES, record.offset)
                body = _body(key, file, descriptor, record.start, record.length)
                return body._replace(header_at=record.offset, header=header)
            return None

        if body := self._with_log(epoch_of(name), logged):
            return body
        for key in likely:
            with suppress(FileNotFoundError), open(self.file(key), "rb", 0) as file:
                return _body(key, self.file(key), file.fileno(), 0, os.fstat(file.fileno()).st_size)
        return None


def _body(key: str, file: str, descriptor: int, at: int, size_bytes: int) -> Body:
    if held_of(key) is WHOLE:
        return Body(Cut(size_bytes, 1), 0, size_bytes, file, at, 0, b"")
    _, cut, number = Fragment.parse(key, os.pread(descriptor, HEADER_BYTES, at))
    start = number * cut.piece_bytes
    stop = start + (cut.body_bytes(number) if number < cut.k else 0)
    return Body(cut, start, stop, file, at + HEADER_BYTES - start, 0, b"")


def _fill(ranges: Sequence[Range], *, waits: bool) -> list[int]:
    read = _read_into if waits else _at_hand.read_into
    opened: dict[str, int] = {}
    left, checked = [], None
    try:
        for body, offset, room in ranges:
            with suppress(OSError):
                if body.file not in opened:
                    opened[body.file] = os.open(body.file, os.O_RDONLY)
                if waits and hasattr(os, "posix_fadvise"):  # So the disk works on all of them at once.
                    os.posix_fadvise(
                        opened[body.file], body.shift + offset, len(room), os.POSIX_FADV_WILLNEED
                    )
                    if body.header:
                        os.posix_fadvise(opened[body.file], body.header_at, 1, os.POSIX_FADV_WILLNEED)
        for at, (body, offset, room) in enumerate(ranges):
            descriptor = opened.get(body.file, -1)
            if body is not checked and descriptor >= 0:
                header = bytearray(len(body.header))
                if not header or (read(descriptor, header, body.header_at) and header == body.header):
                    checked = body
            if not (body is checked and read(descriptor, room, body.shift + offset)):
                left.append(at)
    finally:
        for descriptor in opened.values():
            os.close(descriptor)
    return left


def _read_into(descriptor: int, room: bytearray | memoryview, offset: int) -> bool:
    with suppress(OSError):
        return os.preadv(descriptor, [room], offset) == len(room)
    return False
