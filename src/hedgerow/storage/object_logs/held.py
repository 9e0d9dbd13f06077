"""What a holder's callers ask of its objects: ranges of bodies, and which copies and fragments are sound."""

import os
import time
from collections import deque
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, groupby
from typing import NamedTuple

import numpy as np

from hedgerow.errors import Unavailable
from hedgerow.storage import _at_hand, locks
from hedgerow.storage.coding.fragments import (
    HEADER_BYTES,
    WHOLE,
    Fragment,
    Given,
    Held,
    Read,
    held_of,
    is_sound,
    key_of,
    name_of,
)
from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.folder import FolderObjects, read_cached
from hedgerow.storage.gathering import SMALL_BYTES
from hedgerow.storage.locks import read_past
from hedgerow.storage.object_logs import records
from hedgerow.storage.object_logs.listing import Listing
from hedgerow.storage.object_logs.objects import BYTES_A_READ, LoggedObjects
from hedgerow.storage.object_logs.records import DIGEST_BYTES, Record
from hedgerow.storage.objects import Absent, Bytes, Damaged, Lost, epoch_of, hash_of, prefix_of
from hedgerow.util.tasks import map_limited

_INLINE_READS = 64
_STEP_SECONDS = 1
"""Many slow reads in one step would look like a disk that hangs."""
_AUDITED_RECORDS = 1 << 16
_EXTENT_BYTES = 8 << 20
_AUDITS_AT_ONCE = 4
"""Threads. The disk reads for some while others hash."""

SOUND = np.dtype([("hash", f"S{DIGEST_BYTES}"), ("held", ">u2")])
"""An object's hash, and the k and number of a copy or fragment."""
_WHOLE, _SOUND_BYTES = bytes(WHOLE), SOUND.itemsize


class Looked(NamedTuple):
    keys: dict[str, list[str]]
    """For every name."""
    damaged: set[str]
    unseen: set[int]
    """The epochs in which a part of the log cannot be read, and may hold anything."""


class AuditCursor(NamedTuple):
    """An audit goes through an epoch's log, and then through its files."""

    offset: int = 0
    last_file: str = ""


class Audited(NamedTuple):
    sound: bytes
    """An array of `SOUND`. They are durable too."""
    doubtful: bytes
    """The hashes of the objects of which something is not sound, or has just gone."""
    rest: AuditCursor | None


class HeldObjects(LoggedObjects):
    async def give(self, reads: Sequence[Read]) -> list[Given | None]:
        """For the first few, as far as `BYTES_A_READ`. The caller checks the bytes."""
        given: list[Given | None] = []
        if len(reads) <= _INLINE_READS:
            with suppress(OSError):
                return self._give(reads, given, waits=False)
        return await self._in_thread("read", partial(self._give, reads[len(given) :], given, waits=True))

    async def read_small(self, names: Sequence[str]) -> dict[str, bytes]:
        """The whole copies of up to `SMALL_BYTES` that lie in logs. The caller checks the bytes."""
        found: dict[str, bytes] = {}

        def read(wanted: dict[bytes, str], listing: Listing) -> None:
            small = (
                it for it in listing.find_all(wanted) if it.length <= SMALL_BYTES and it.digest in wanted
            )
            found.update(
                (wanted[it.digest], bytes(data)) for it, data in listing.log.read_objects(small) if data
            )

        def work() -> None:
            for prefix, group in groupby(sorted(names), prefix_of):
                self._with_log(epoch_of(prefix), partial(read, {hash_of(name): name for name in group}))

        await self._in_thread("read", work)
        return found

    async def look(self, names: Collection[str], *, verifies: bool) -> Looked:
        """If it `verifies`, whatever is not damaged is sound, and durable."""
        epochs = {epoch: list(group) for epoch, group in groupby(sorted(names), epoch_of)}
        looked = Looked({name: [] for name in names}, set(), set())

        def work(epoch: int) -> bool:
            looked.keys.update(found := self.keys_of(epochs[epoch]))
            if self._with_log(epoch, lambda listing: listing.view.has_blind_spot):
                looked.unseen.add(epoch)
            if verifies and found:
                self._verify(epoch, [key for keys in found.values() for key in keys], looked)
            return bool(found)

        if not verifies:
            await self._in_thread("read", lambda: list(map(work, epochs)))
            return looked
        for epoch, group in epochs.items():
            await self.settle(epoch, group)
            if await self._in_thread("read", partial(work, epoch)):
                await self.sync(epoch)
        return looked

    async def audit(self, epoch: int, cursor: AuditCursor) -> Audited:
        """Verify on the disk what comes next, for about a step's time."""

        def list_next() -> tuple[list[list[Record] | str], bool]:
            records = self._with_log(epoch, lambda it: it.in_order(cursor.offset, _AUDITED_RECORDS)) or []
            extents = [list(each) for _, each in groupby(records, lambda it: it.offset // _EXTENT_BYTES)]
            if len(records) == _AUDITED_RECORDS:
                return [*extents], False
            files = FolderObjects.list_names(self, epoch)
            return [*extents, *sorted(key for key in files if key > cursor.last_file)], True

        async def verify_next(_: int) -> None:
            nonlocal cursor
            while pieces and (not found or time.monotonic() < until):
                if isinstance(piece := pieces.popleft(), str):
                    cursor, work = cursor._replace(last_file=piece), partial(self._audit_file, piece)
                else:
                    cursor = cursor._replace(offset=piece[-1].offset + 1)
                    work = partial(self._audit_records, epoch, piece)
                found.append(await self._in_thread("read", work))

        listed, is_all = await self._in_thread("read", list_next)
        pieces, until = deque(listed), time.monotonic() + _STEP_SECONDS
        found: list[tuple[list[bytes], list[bytes]]] = []
        # For small records, threads would only contend for the interpreter.
        is_small = any(isinstance(it, list) and len(it) > _EXTENT_BYTES // SMALL_BYTES for it in listed)
        await map_limited(verify_next, range(1 if is_small else _AUDITS_AT_ONCE))
        sound = b"".join([(it + _WHOLE)[:_SOUND_BYTES] for intact, _ in found for it in intact])
        if sound:
            await self.sync(epoch)
        doubtful = b"".join(it[:DIGEST_BYTES] for _, others in found for it in others)
        return Audited(sound, doubtful, None if is_all and not pieces else cursor)

    def _audit_records(self, epoch: int, records: list[Record]) -> tuple[list[bytes], list[bytes]]:
        """The digests of those that are intact, and of the others."""

        def intact(listing: Listing) -> list[Record]:
            listing.log.settle([Record(b"", records[0].offset, records[-1].end - records[0].offset)])
            return list(listing.log.intact(records))

        found = self._with_log(epoch, intact) or []
        others = set(records).difference(found) if len(found) < len(records) else ()
        return [it.digest for it in found], [it.digest for it in others]

    def _audit_file(self, key: str) -> tuple[list[bytes], list[bytes]]:
        with suppress(OSError, Lost), open(self.file(key), "rb") as file:
            locks.forget_pages(file.fileno())
            self._get(key, None)
            return [hash_of(key)], []
        return [], [hash_of(key)]

    async def size_on_disk(self, key: str) -> int | None:
        """None unless the disk itself has it intact. Unlike `look`, it leaves the page cache as it is."""

        def logged(listing: Listing) -> int | None:
            found = listing.find(hash_of(key))
            listing.log.skips_the_cache = True
            try:
                return next((it.length for it in found if listing.log.is_intact(it)), None)
            finally:
                listing.log.skips_the_cache = False

        def work() -> int | None:
            if not self.has_file(key):
                return self._with_log(epoch_of(key), logged)
            with suppress(OSError), open(self.file(key), "rb") as file:
                return len(data) if is_sound(key, data := read_past(file.fileno())) else None
            return None

        return await self._in_thread("read", work)

    async def logged_on_disk(self, keys: Sequence[str]) -> dict[str, int]:
        """`size_on_disk` for many of one epoch, but only of some that are intact records. Neighbours share a read."""

        def work(listing: Listing) -> dict[str, int]:
            by_hash, sizes = {hash_of(key): key for key in set(keys) - self._with_files(keys)}, {}
            found = listing.find_many(by_hash) if by_hash else {}
            listing.log.skips_the_cache, until = True, time.monotonic() + _STEP_SECONDS
            try:
                for record in listing.log.intact(chain(*found.values())):
                    sizes[by_hash[record.digest]] = record.length
                    if time.monotonic() > until:
                        break
            finally:
                listing.log.skips_the_cache = False
            return sizes

        return await self._in_thread("read", lambda: self._with_log(epoch_of(keys[0]), work) or {})

    async def in_log_order(self, keys: Sequence[str]) -> list[int]:
        """The indexes of these keys of one epoch, as their records lie. Those with no record come first."""

        def work(listing: Listing) -> list[int]:
            found = listing.find_many(set(hashes := list(map(hash_of, keys))))
            offsets = [found[it][0].offset if it in found else -1 for it in hashes]
            return sorted(range(len(keys)), key=offsets.__getitem__)

        ordered = await self._in_thread("read", partial(self._with_log, epoch_of(keys[0]), work))
        return ordered or list(range(len(keys)))

    def _verify(self, epoch: int, keys: list[str], looked: Looked) -> None:
        def intact(listing: Listing) -> set[bytes]:
            found = listing.find_many(set(map(hash_of, keys)))
            return {record.digest for record in listing.log.intact(chain(*found.values()))}

        logged = self._with_log(epoch, intact) or set()
        for key in keys:
            try:
                if hash_of(key) not in logged:
                    self._get(key, None)
            except Absent:
                looked.keys[name_of(key)].remove(key)
            except Damaged:
                looked.damaged.add(key)

    def _give(self, reads: Sequence[Read], given: list[Given | None], *, waits: bool) -> list[Given | None]:
        """Unless it `waits`, anything but a plain read from the page cache raises `OSError`."""
        room = BYTES_A_READ

        def work(group: list[Read], listing: Listing | None) -> bool:
            nonlocal room
            logged: dict[bytes, list[Record]] = {}
            for record in listing.find_all({hash_of(name_of(it.key)) for it in group}) if listing else ():
                logged.setdefault(record.digest[:DIGEST_BYTES], []).append(record)
            others: dict[str, list[str]] | None = None
            for key, start, stop in group:
                if room <= 0:
                    break
                records = logged.get(hash_of(name := name_of(key)), [])
                keys = [name + record.digest[DIGEST_BYTES:].hex() for record in records]
                if key not in keys:
                    keys = [*filter(self.has_file, dict.fromkeys([key, name])), *keys]
                if not keys:
                    if not waits:
                        raise BlockingIOError
                    others = self.keys_of(name_of(it.key) for it in group) if others is None else others
                    keys = others.get(name, [])
                if keys:
                    read = Read(key if key in keys else keys[0], start, stop)
                    own = [record for record in records if record.digest == hash_of(read.key)]
                given.append(found := self._body(read, listing, own, waits) if keys else None)
                room -= len(found.data) if found else 0
            return True

        for epoch, each in groupby(reads, lambda read: epoch_of(read.key)):
            if room > 0 and not self._with_log(epoch, partial(work, group := list(each)), waits):
                work(group, None)
        return given

    def _body(self, read: Read, listing: Listing | None, records: list[Record], waits: bool) -> Given | None:
        key, start, stop = read

        def stored(offset: int, length: int | None) -> Bytes:
            if listing and len(records) == 1:
                data = listing.log.read_object(records[0], offset, length)
            else:
                data = None if waits else read_cached(self.file(key), offset, length)
            if data is None and not waits:
                raise BlockingIOError
            return self._read(key, offset, length) if data is None else data

        try:
            if (held := held_of(key)) is WHOLE:
                return Given(held, 0, stored(start, None if stop is None else stop - start))
            head = stored(0, None if stop is None else HEADER_BYTES)
            data = (
                memoryview(head)[HEADER_BYTES:]
                if stop is None
                else stored(HEADER_BYTES + start, stop - start)
            )
            return Given(held, Fragment.parse(key, head).cut.size_bytes, data)
        except Damaged:
            self._on_doubt(key)
        except Absent:
            pass
        return None


# ------------------------------------------------------------------------------------------------------------
# Reads ranges of objects straight from the copies and fragments on this disk, for callers who check the bytes.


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
