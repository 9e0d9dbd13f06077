"""A folder of objects in which small ones share a file, and those that arrive together one write."""

import asyncio
import errno
import fcntl
import math
import os
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import nullcontext, suppress
from functools import partial
from itertools import chain, groupby, islice
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from hedgerow.errors import Unavailable
from hedgerow.storage import locks, urgency
from hedgerow.storage.coding.fragments import KEY, Held, held_of, is_sound, key_of, name_of
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.object_logs import records, writes
from hedgerow.storage.object_logs.changes import Changes
from hedgerow.storage.object_logs.listing import KEPT, LOG, Listing, View, changing, read_synced, write_synced
from hedgerow.storage.object_logs.places import Places
from hedgerow.storage.objects import (
    NAME_LENGTH,
    Absent,
    Bytes,
    Damaged,
    Place,
    Span,
    epoch_of,
    epoch_prefix,
    hash_of,
    matches,
    prefix_of,
)
from hedgerow.storage.reserve import reserve_is_open, using_reserve
from hedgerow.storage.syncing import sync_folder
from hedgerow.util.tasks import spawn

RECORDS_A_WRITE = 256
VIEWS_KEPT = 64
BYTES_A_READ = 2 << 20
DOUBTED_LOGS = 32
DOUBTED_BYTES = 128 << 20
"""Earlier releases noted no synced lengths. Their last appends lie this near the ends of their newest logs."""

MARK_EPOCH = 0
"""A file stands where this epoch's folder would. It stops a release that knows no logs from becoming whole."""

GATHERED_BYTES = 2 << 20
"""Puts that may wait for others do so only until they have this much together."""

_SHORT_ENTRIES, _LISTING_SECONDS = 32, 1.0
_TORN = "the disk took only a part"
_APPEND = os.O_WRONLY | os.O_APPEND | os.O_DSYNC

T = TypeVar("T")
_Read: TypeAlias = tuple[str, int, int | None]


class _Kind(NamedTuple):
    epoch: int
    uses_reserve: bool
    is_cold: bool


class _Put(NamedTuple):
    objects: list[tuple[str, Bytes]]
    stored: asyncio.Future[None]
    kind: _Kind
    """One write has puts of one kind."""


def keys_in(kept: NDArray[np.void]) -> list[str]:
    names = kept["name"].tobytes().hex(" ", KEPT["name"].itemsize).split()
    return list(map(key_of, names, map(Held, kept["k"].tolist(), kept["number"].tolist())))


class LoggedObjects(FolderObjects):
    """Put from one event loop. An object that has a file is read from there, and put there again.

    It keeps fragments too. Where a method takes a name, any key will do, and stands for that one copy or fragment.
    But `delete` and `settle` take all that there is of an object.
    """

    _names = KEY

    @staticmethod
    def _matches(name: str, span: Span | None, data: Bytes) -> bool:
        return matches(name, span, data) if span else is_sound(name, data)

    def __init__(self, path: str | Path, on_doubt: Callable[[str], None] = lambda _: None) -> None:
        """`on_doubt` hears of each key that may be damaged, as are those that a failed append has left in a log."""
        super().__init__(path)
        self._on_doubt = on_doubt
        self.changes = Changes(self.path)
        self._waiting: list[_Put] = []
        self._waiting_bytes = 0
        self._due_at = math.inf
        """When the first of the puts that wait is to be written."""
        self._timer: asyncio.Handle | None = None
        self._files: dict[str, set[str] | None] = {}
        """By prefix, what the folders of some epochs had a moment ago, if it was little."""
        self._files_until = 0.0
        self._is_appending = self._was_cold = False
        self._cold_turns, self._shared_turn = asyncio.Semaphore(urgency.WRITES_AT_ONCE), asyncio.Lock()
        self._shared_until = 0.0
        self._views: dict[int, View] = {}
        self._places = Places(self.log_file)
        self._hashed: set[int] = set()
        """The epochs in which this process has hashed what a power cut may have torn."""

    async def put(self, name: str, data: Bytes) -> None:
        await self.start_put(name, data)

    def start_put(self, name: str, data: Bytes) -> asyncio.Future[None]:
        """`put`, for a caller who would otherwise need a task."""
        return self.start_puts({name: memoryview(data).cast("B")})

    def start_puts(self, objects: Mapping[str, Bytes], spare_seconds: float = 0) -> asyncio.Future[Any]:
        """The same for many. The small ones of an epoch share one write, and its outcome.

        A sync costs more than a round's bytes do, so they wait for other puts for up to `spare_seconds`.
        """
        puts, small = list[asyncio.Future[None]](), dict[str, list[tuple[str, Bytes]]]()
        filed = self._with_files(objects)
        for name, data in objects.items():
            if len(data) > records.LARGEST_BYTES or name in filed:
                puts.append(
                    spawn(self._put_cold(name, data) if urgency.is_cold() else super().put(name, data))
                )
            else:
                small.setdefault(prefix_of(name), []).append((name, data))
        for group in small.values():
            for at in range(0, len(group), RECORDS_A_WRITE):
                puts.append(self._start_appending(group[at : at + RECORDS_A_WRITE], spare_seconds))
        return puts[0] if len(puts) == 1 else asyncio.gather(*puts)

    def _with_files(self, names: Collection[str]) -> set[str]:
        """Of several, it may miss a new file. But a small object has one only if an earlier release wrote that."""
        if len(names) == 1:
            return set(filter(self.has_file, names))
        if (now := time.monotonic()) >= self._files_until:
            self._files, self._files_until = {}, now + _LISTING_SECONDS
        listings, found = self._files, set[str]()
        for prefix in {name[:8] for name in names}:
            if prefix not in listings:
                listings[prefix] = self._short_listing(epoch_of(prefix))
            if (files := listings[prefix]) is None:
                return set(filter(self.has_file, names))
            found |= files.intersection(names)
        return found

    def _short_listing(self, epoch: int) -> set[str] | None:
        with suppress(OSError), os.scandir(self.epoch_folder(epoch)) as entries:
            if len(found := {it.name for it in islice(entries, _SHORT_ENTRIES)}) < _SHORT_ENTRIES:
                return found
        return None

    def _start_appending(
        self, objects: list[tuple[str, Bytes]], spare_seconds: float
    ) -> asyncio.Future[None]:
        loop, now = asyncio.get_running_loop(), time.monotonic()
        if not (kind := _Kind(epoch_of(objects[0][0]), reserve_is_open(), urgency.is_cold())).is_cold:
            self._shared_until = now + urgency.SHARED_SECONDS
        self._waiting.append(_Put(objects, stored := loop.create_future(), kind))
        self._waiting_bytes += sum([len(data) for _, data in objects])
        if (due_at := now + spare_seconds * (self._waiting_bytes < GATHERED_BYTES)) < self._due_at:
            self._due_at = due_at
            if not self._is_appending:
                self._append_when_due(due_at - now)
        return stored

    def _append_when_due(self, seconds: float) -> None:
        if self._timer:
            self._timer.cancel()
        loop = asyncio.get_running_loop()
        self._timer = (
            loop.call_later(seconds, self._append_next) if seconds > 0 else loop.call_soon(self._append_next)
        )

    async def put_new(self, objects: Mapping[str, bytes]) -> None:
        """`put` for many that have no copy here yet, with one write for the small ones of each epoch."""
        small = {name: data for name, data in objects.items() if len(data) <= records.LARGEST_BYTES}
        await asyncio.gather(
            self._in_thread("write", partial(self._append_now, small)),
            *(self.put(name, objects[name]) for name in objects.keys() - small.keys()),
        )

    def place(self, name: str) -> Place | None:
        if record := self._places.known(name):
            return os.fsencode(self.log_file(epoch_of(name))), record.start
        return super().place(name) if super().holds(name) else None

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        """A whole object is read with the record around it, since the scrub must notice damage to either."""
        cached = self.get_cached(name, span) if span else super().get_cached(name)
        return await self._in_thread("read", lambda: self._get(name, span)) if cached is None else cached

    def get_cached(self, name: str, span: Span | None = None) -> Bytes | None:
        if (data := self._places.read(name, span)) is not None and self._matches(name, span, data):
            return data
        return super().get_cached(name, span)

    async def read_many(self, reads: Sequence[_Read]) -> list[bytes | None]:
        """`read` for the first few, as far as `BYTES_A_READ`, with None for each that fails."""
        return await self._in_thread("read", partial(self._read_many, reads))

    async def settle(self, epoch: int, names: Iterable[str]) -> None:
        """After this, `get` gives a copy of these only if the disk has it. Call `sync` too before vouching for one."""
        wanted = set(names)

        def work() -> None:
            self._with_log(epoch, partial(Listing.settle, digests=set(map(hash_of, wanted))))
            for key in self._files_of(epoch, wanted):
                with (
                    suppress(OSError),
                    open(self.file(key), "rb") as file,
                ):  # The read will meet the error too.
                    locks.forget_pages(file.fileno())

        await self._in_thread("write", work)

    async def sync(self, epoch: int) -> None:
        await super().sync(epoch)
        await self._in_thread(
            "write", partial(self._with_log, epoch, lambda listing: os.fdatasync(listing.log.descriptor))
        )
        await self._in_thread("write", partial(self.changes.note, epoch))

    def secure(self, epoch: int, on_torn: Callable[[list[str]], None]) -> None:
        """Sync the log, and note how far. `on_torn` must durably note the copies that a power cut has torn.

        Only a process's first call that finds unnoted records hashes them: later ones have outlived no power cut.
        """

        def work(listing: Listing) -> None:
            if (length := read_synced(self.epoch_folder(epoch)) or 0) == listing.log.size:
                return
            if epoch not in self._hashed:
                if torn := listing.torn_beyond(length if length < listing.log.size else 0):
                    on_torn([epoch_prefix(epoch) + digest.hex() for digest in torn])
                if not listing.view.has_blind_spot:
                    self._hashed.add(epoch)
            listing.note_synced()

        self._with_log(epoch, work)

    def adopt_earlier_logs(self) -> None:
        """Give a synced length to each log that has none, so that `secure` does not read them all."""
        found: list[tuple[int, int, str]] = []
        for epoch in self.list_epochs():
            with suppress(FileNotFoundError):
                if read_synced(folder := self.epoch_folder(epoch)) is None:
                    status = os.stat(self.log_file(epoch))
                    found.append((status.st_mtime_ns, status.st_size, folder))
        for rank, (_, size, folder) in enumerate(sorted(found, reverse=True)):
            with suppress(OSError), changing(folder):
                if os.path.exists(f"{folder}/{LOG}"):
                    write_synced(folder, max(size - DOUBTED_BYTES, 0) if rank < DOUBTED_LOGS else size)

    def has_file(self, name: str) -> bool:
        return super().holds(name)

    def holds(self, name: str) -> bool:
        return super().holds(name) or bool(self._with_log(epoch_of(name), lambda it: it.find(hash_of(name))))

    def holding(self, names: Iterable[str]) -> set[str]:
        names, held = sorted(names), set[str]()
        for epoch, group in groupby(names, epoch_of):
            hashes = {hash_of(name): name for name in group}
            logged = self._with_log(epoch, partial(Listing.find_many, digests=hashes)) or {}
            held.update(hashes[digest] for digest in logged)
        return held | super().holding(set(names) - held)

    def keys_of(self, names: Iterable[str]) -> dict[str, list[str]]:
        """What is here of each object, intact or not, leaving out those of which nothing is."""
        keys = set[str]()
        for epoch, group in groupby(sorted(names), epoch_of):
            wanted, prefix = set(group), epoch_prefix(epoch)
            logged = self._with_log(epoch, partial(Listing.search_all, digests=set(map(hash_of, wanted))))
            keys.update(prefix + record.digest.hex() for record in logged or ())
            keys.update(self._files_of(epoch, wanted))
        return {name: list(group) for name, group in groupby(sorted(keys), name_of)}

    def _files_of(self, epoch: int, names: set[str]) -> list[str]:
        try:
            return [
                it
                for it in os.listdir(self.epoch_folder(epoch))
                if name_of(it) in names and KEY.fullmatch(it)
            ]
        except (FileNotFoundError, NotADirectoryError):
            return []

    async def delete(self, names: Sequence[str]) -> None:
        """It reads each index whole, since a damaged one must not hide a fragment."""

        def keys() -> list[str]:
            doomed, found = np.frombuffer(bytes.fromhex("".join(names)), KEPT["name"]), set(names)
            for epoch in set(map(epoch_of, names)):
                kept = self.list_kept(epoch, lengths=False)
                found.update(keys_in(kept[np.isin(kept["name"], doomed)]))
            return sorted(found)

        await super().delete(await self._in_thread("write", keys))

    def log_file(self, epoch: int) -> str:
        return f"{self.epoch_folder(epoch)}/{LOG}"

    def list_epochs(self) -> list[int]:
        return [epoch for epoch in super().list_epochs() if epoch != MARK_EPOCH]

    def list_names(self, epoch: int) -> list[str]:
        return list(dict.fromkeys(self.list_binary(epoch).hex(" ", NAME_LENGTH // 2).split()))

    def list_binary(self, epoch: int) -> bytes:
        """The same, joined. An object that was stored twice is there twice."""
        return self.list_kept(epoch, lengths=False)["name"].tobytes()

    def list_kept(self, epoch: int, *, lengths: bool = True) -> NDArray[np.void]:
        """A `KEPT` for each record and file. Without `lengths`, those of files are 0."""
        files = []
        for key in super().list_names(epoch):
            with suppress(FileNotFoundError):
                length = os.stat(self.file(key)).st_size if lengths else 0
                files.append((bytes.fromhex(name_of(key)), *held_of(key), length))
        logged = self._with_log(epoch, Listing.kept)
        return np.array(files, KEPT) if logged is None else np.concatenate([logged, np.array(files, KEPT)])

    def _is_shared(self) -> bool:
        return time.monotonic() < self._shared_until

    async def _put_cold(self, name: str, data: Bytes) -> None:
        async with self._cold_turns, self._shared_turn if self._is_shared() else nullcontext():
            await super().put(name, data)

    def _next_batch(self) -> list[_Put]:
        """The puts that wait, of the oldest one's kind. But cold ones go in steps, and let the others in between."""
        waiting, batch, self._waiting = self._waiting, list[_Put](), []
        kind = next((put for put in waiting if not (self._was_cold and put.kind.is_cold)), waiting[0]).kind
        room, self._was_cold = urgency.step_bytes(self._is_shared()), kind.is_cold
        count = 0
        for put in waiting:
            if room > 0 and count + len(put.objects) <= RECORDS_A_WRITE and put.kind == kind:
                batch.append(put)
                count += len(put.objects)
                room -= sum(len(data) for _, data in put.objects) if kind.is_cold else 0
            else:
                self._waiting.append(put)
        if not self._waiting:
            self._waiting_bytes, self._due_at = 0, math.inf
        return batch

    def _append_next(self) -> None:
        self._is_appending, self._timer = True, None
        epoch, uses_reserve, _ = (batch := self._next_batch())[0].kind
        parts = records.frames(epoch, [(hash_of(name), data) for put in batch for name, data in put.objects])
        size = sum(map(len, parts))
        done = partial(self._on_written, batch, size)

        async def begin() -> None:
            try:
                descriptor = await self._in_thread("write", partial(self._begin, epoch, size))
            except Exception as error:
                return self._answer(batch, error)
            writes.write_and_close(descriptor, parts, done)

        with using_reserve(uses_reserve):
            if (descriptor := self._open_begun(epoch, size)) is None:
                spawn(begin())
            else:
                writes.write_and_close(descriptor, parts, done)

    def _append_now(self, objects: Mapping[str, bytes]) -> None:
        for epoch, names in groupby(sorted(objects), epoch_of):
            data = b"".join(records.frames(epoch, [(hash_of(name), objects[name]) for name in names]))
            with open(self._open_begun(epoch, len(data)) or self._begin(epoch, len(data)), "wb", 0) as file:
                try:
                    if file.write(data) != len(data):
                        raise OSError(errno.ENOSPC, _TORN)
                except OSError:
                    self._doubt(objects, epoch)
                    raise
            self.changes.note(epoch)

    def _on_written(self, batch: list[_Put], size: int, written: int) -> None:
        if written != size:
            cause = os.strerror(-written) if written < 0 else _TORN
            error = Unavailable(f"cannot write objects in {self.path}: {cause}")
            names = [name for put in batch for name, _ in put.objects]
            spawn(self._answer_after(partial(self._doubt, names), batch, error))
        elif self.changes.is_noted(batch[0].kind.epoch):
            self._answer(batch, None)
        else:
            spawn(self._answer_after(self.changes.note, batch, None))

    async def _answer_after(
        self, step: Callable[[int], None], batch: list[_Put], error: Exception | None
    ) -> None:
        try:
            await self._in_thread("write", partial(step, batch[0].kind.epoch))
        except Exception as failure:
            error = error or failure
        self._answer(batch, error)

    def _doubt(self, names: Iterable[str], epoch: int) -> None:
        """What a failed write left in the cache would pass for a copy."""
        with open(self.log_file(epoch), "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        for name in self.holding(names):
            self._on_doubt(name)

    def _write(self, name: str, data: Bytes) -> None:
        super()._write(name, data)
        self.changes.note(epoch_of(name))

    def _answer(self, batch: list[_Put], error: Exception | None) -> None:
        for _, stored, _ in batch:
            if stored.done():
                continue
            if error:
                stored.set_exception(error)
            else:
                stored.set_result(None)
        if (seconds := self._due_at - time.monotonic()) <= 0:
            return self._append_next()
        self._is_appending = False
        if self._waiting:
            self._append_when_due(seconds)

    def _open_begun(self, epoch: int, size: int) -> int | None:
        """The log, locked for appending, if it has bytes: whoever wrote the first made its name durable."""
        with suppress(OSError):
            self._check_room(size)
            descriptor = os.open(self.log_file(epoch), _APPEND)
            with suppress(OSError):
                fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
                status = os.fstat(descriptor)
                if status.st_size and status.st_nlink:
                    return descriptor
            os.close(descriptor)
        return None

    def _begin(self, epoch: int, size: int) -> int:
        while True:
            self._prepare(epoch)
            self._check_room(size)
            if not os.path.exists(mark := self.epoch_folder(MARK_EPOCH)):
                Path(mark).touch()
                sync_folder(self.path)
            with (
                suppress(FileNotFoundError),  # Another process may empty the epoch, and remove its folder.
                open(os.open(self.log_file(epoch), _APPEND | os.O_CREAT, 0o666), "wb") as file,
            ):
                fcntl.flock(file, fcntl.LOCK_SH)
                if os.fstat(file.fileno()).st_nlink:
                    sync_folder(self.epoch_folder(epoch))
                    return os.dup(file.fileno())

    def _fill(self, descriptor: int, rest: memoryview) -> None:
        if urgency.is_cold():
            rest = rest[urgency.write_start(descriptor, rest, self._is_shared()) :]
        super()._fill(descriptor, rest)

    def _read_now(self, name: str, offset: int, length: int | None) -> Bytes | None:
        def read(listing: Listing) -> Bytes | None:
            found = listing.find(hash_of(name))
            if len(found) != 1:
                return None
            self._places.note(listing.log.epoch, found[0], listing.view.position.offset)
            return listing.log.read_object(found[0], offset, length)

        if super().holds(name):
            return super()._read_now(name, offset, length)
        with suppress(OSError):
            return self._with_log(epoch_of(name), read, waits=False)
        return None

    def _read(self, name: str, offset: int, length: int | None) -> Bytes:
        def read(listing: Listing) -> Bytes | None:
            for look in listing.find, listing.search:
                if found := look(hash_of(name)):
                    # An object that was put again, to repair it or by a retry, has several records.
                    record = next(filter(listing.log.is_intact, found[1:]), found[0])
                    if (data := listing.log.read_object(record, offset, length)) is not None:
                        return data
            if found:
                raise Damaged(f"the record of {name} in {self.log_file(epoch_of(name))} is damaged")
            if listing.view.has_blind_spot:
                raise Damaged(
                    f"a part of {self.log_file(epoch_of(name))} cannot be read, and may hold {name}"
                )
            return None

        def logged() -> Bytes | None:
            with suppress(Damaged):
                return self._with_log(epoch_of(name), read)
            # The index lists a record until its erasure has ended.
            with suppress(FileNotFoundError), changing(self.epoch_folder(epoch_of(name))):
                pass
            return self._with_log(epoch_of(name), read)

        try:
            return super()._read(name, offset, length)
        except Absent:
            if (data := logged()) is None:
                raise
            return data

    def _read_many(self, reads: Sequence[_Read]) -> list[bytes | None]:
        answers: list[bytes | None] = []
        room = BYTES_A_READ

        def read(group: list[_Read], listing: Listing | None) -> bool:
            nonlocal room
            logged = listing.find_many({hash_of(name) for name, _, _ in group}) if listing else {}
            for name, offset, length in group:
                if room <= 0:
                    break
                found, data = logged.get(hash_of(name), []), None
                with suppress(Unavailable):
                    if listing and len(found) == 1:
                        data = listing.log.read_object(found[0], offset, length)
                    else:
                        data = self._read(name, offset, length)
                answers.append(None if data is None else bytes(data))
                room -= len(data or b"")
            return True

        for epoch, each in groupby(reads, lambda read: epoch_of(read[0])):
            if room > 0 and not self._with_log(epoch, partial(read, group := list(each))):
                read(group, None)
        return answers

    def remove(self, names: Sequence[str]) -> None:
        for epoch, group in groupby(sorted(names), epoch_of):
            erase = partial(Listing.erase, digests=set(map(hash_of, group)))
            with suppress(FileNotFoundError), changing(self.epoch_folder(epoch)):
                self._with_log(epoch, erase, flags=os.O_RDWR)
            self._views.pop(epoch, None)
        super().remove(names)
        for epoch in set(map(epoch_of, names)):
            with suppress(OSError):  # A full disk must still be able to delete.
                self.changes.note(epoch)

    def gather(self, epoch: int) -> None:
        """Free the blocks that small records share with erased ones: append them again, read back, and erase."""

        def read(listing: Listing) -> tuple[int, dict[str, bytes]]:
            log, prefix = listing.log, epoch_prefix(epoch)
            found = ((prefix + it.digest.hex(), log.read_object(it)) for it in listing.scattered())
            return log.size, {key: bytes(data) for key, data in found if data and is_sound(key, data)}

        def erase(listing: Listing, end: int, digests: set[bytes]) -> None:
            found = chain(*listing.find_many(digests).values())
            new = [it for it in found if end <= it.offset < listing.view.position.offset]
            listing.log.settle(new)
            listing.erase({it.digest for it in new if listing.log.is_intact(it)}, before=end)

        with suppress(OSError), changing(self.epoch_folder(epoch)):
            end, objects = self._with_log(epoch, read) or (0, {})
            if objects:
                self._append_now(objects)
                work = partial(erase, end=end, digests=set(map(hash_of, objects)))
                self._with_log(epoch, work, flags=os.O_RDWR)
        self._views.pop(epoch, None)

    def _with_log(
        self, epoch: int, work: Callable[[Listing], T], waits: bool = True, flags: int = os.O_RDONLY
    ) -> T | None:
        """None if the epoch has no log."""
        try:
            listing = Listing(self.epoch_folder(epoch), epoch, self._views.get(epoch), waits, flags)
        except (FileNotFoundError, NotADirectoryError):
            return None
        try:
            result = work(listing)
            if listing.view.tail and not listing.view.has_blind_spot:
                if len(self._views) >= VIEWS_KEPT:
                    self._views = {}
                self._views[epoch] = listing.view
                if waits:
                    listing.save_if_due()
            return result
        finally:
            listing.close()
