"""A member's disk: writing its journal, reading it again after an error, and noticing an old copy of it."""

import asyncio
import logging
import os
import queue
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path
from time import monotonic
from typing import TypeAlias

import msgspec

from hedgerow.api.timeouts import HEARTBEAT_SECONDS
from hedgerow.cluster.journal.consensus.chain import BLANK, Ancestry, Batch, Position, Voters
from hedgerow.cluster.journal.consensus.files import Files, Image, NoRoom, frame, unframe
from hedgerow.cluster.journal.consensus.key_map import View
from hedgerow.cluster.journal.consensus.member import Member, Saved, store_id
from hedgerow.cluster.journal.consensus.messages import Letter, Standing, Synced, Write
from hedgerow.errors import Unavailable
from hedgerow.storage.syncing import sync_folder
from hedgerow.util.tasks import spawn

logger = logging.getLogger(__name__)


# ------------------------------------------------------------------------------------------------------------
# Does a member's writing in a thread, in order, with one sync for all that has gathered meanwhile.

LEAST_BATCH_BYTES = 16 << 20
"""A checkpoint is written once the batches since the last one take this much, and `_CHECKPOINTS` times what it did."""
_CHECKPOINTS = 3
_REFRESH_SECONDS = 60
_REFRESH_BYTES_A_SECOND = 64 << 10
"""A checkpoint is also written this often, unless that would exceed this rate. Otherwise only a restart would find that
files have rotted."""
_INSPECT_TICKS = 10
_RETRY_SECONDS = 5
_RETRY_TICKS = round(_RETRY_SECONDS / HEARTBEAT_SECONDS)

_Job: TypeAlias = Write | Callable[[], None]


class Disk:
    def __init__(
        self,
        files: Files,
        member: Member,
        synced: Callable[[list[Letter]], None],
        joining: Callable[[], None],
        reached: Callable[[list[Write]], None] = lambda _: None,
    ) -> None:
        """`reached` gets finished writes, in the thread, and then `synced` gets their letters.

        `joining` runs before the member first becomes a voter.
        """
        self._loop = asyncio.get_running_loop()
        self.failure: asyncio.Future[None] = self._loop.create_future()
        """After a failed write nothing is known of the files, so the process must end, and load them again."""
        self._files = files
        self._reached = reached
        self._member = member
        self._synced = synced
        self._joining: Callable[[], None] | None = joining
        self._jobs: queue.SimpleQueue[_Job] = queue.SimpleQueue()
        self._needs_repair = self._awaits_files = bool(files.damage)
        self._is_checkpointing = self._are_files_lost = False
        self._ticks = self._checkpointed_at = self._retry_at = 0
        self._written_at: int | None = None
        threading.Thread(target=self._guarded, args=[self._work], name="journal", daemon=True).start()

    def write(self, write: Write) -> None:
        """Queue a write. Call this straight after the member's turn that gave it."""
        if self._awaits_files:
            self._awaits_files = False
            self._jobs.put(self._files.require_no_new_ones)
        if self._needs_repair:
            self._needs_repair = False
            standing, position, batches = self._state()
            snapshot = write.snapshot
            rows = snapshot.state if snapshot and snapshot.position == position else self._member.table.rows()
            replace = partial(self._files.replace_all, standing, position, rows, batches, *self._descent())
            self._jobs.put(partial(_with_room, standing, replace))
            write = Write(None, write.standing, [], write.committed, write.letters)
        if (replica := self._member.replica).has_found_a_loss:
            replica.has_found_a_loss = False
            self._jobs.put(self._files.note_loss)
        self._jobs.put(write)
        self._written_at = self._ticks

    def tick(self) -> None:
        """Begin any checkpoint or repair that is due. Call this straight after the member's turn."""
        self._ticks += 1
        if self._are_files_lost:
            logger.warning("the journal's files were deleted or changed, and are written again")
            self._are_files_lost, self._needs_repair = False, True
            self.write(self._empty_write())
        if self._awaits_files and self._ticks % _INSPECT_TICKS == 0:
            self._jobs.put(self._files.require_no_new_ones)
        if self._needs_repair:
            return
        if self._written_at is not None and self._ticks - self._written_at > 1:
            # Damage to the last record looks like a torn write, so let that be one that does not matter.
            self._jobs.put(self._empty_write())
            self._written_at = None
        if self._is_checkpointing:
            return
        is_long = self._files.batch_bytes > max(
            LEAST_BATCH_BYTES, _CHECKPOINTS * self._files.checkpoint_bytes
        )
        age_seconds = (self._ticks - self._checkpointed_at) * HEARTBEAT_SECONDS
        is_old = age_seconds > max(_REFRESH_SECONDS, self._files.checkpoint_bytes / _REFRESH_BYTES_A_SECOND)
        if (is_long or is_old) and self._ticks >= self._retry_at:
            self._is_checkpointing, self._checkpointed_at = True, self._ticks
            self._jobs.put(partial(self._checkpoint, *self._state(), self._image()))
        elif self._ticks % _INSPECT_TICKS == 0:
            self._jobs.put(self._inspect)

    def _empty_write(self) -> Write:
        return Write(None, self._member.replica.standing, [], self._member.applied, [])

    def _state(self) -> tuple[Standing, Position, list[Batch]]:
        replica, applied = self._member.replica, self._member.applied
        unapplied = replica.chain.between(applied, replica.chain.tail)
        return replica.standing, applied, unapplied

    def _descent(self) -> tuple[Voters, Ancestry]:
        chain, applied = self._member.replica.chain, self._member.applied
        return chain.change_at(applied).voters, chain.ancestry_at(applied)

    def _image(self) -> Image:
        """The table, for a checkpoint. The loop encodes its pages between other work, and the thread that writes them
        waits for each."""
        table = self._member.table
        encoded: queue.SimpleQueue[bytes] = queue.SimpleQueue()

        async def encode(view: View) -> None:
            for page in view.encoded():
                encoded.put(page)
                await asyncio.sleep(0)
            encoded.put(b"")

        spawn(encode(table.view()))
        return Image(store_id(table), len(table), iter(encoded.get, b""), *self._descent())

    # In threads

    def _guarded(self, work: Callable[[], None]) -> None:
        try:
            work()
        except Exception as error:
            self._loop.call_soon_threadsafe(self.failure.set_exception, error)

    def _work(self) -> None:
        while True:
            jobs = [self._jobs.get()]
            jobs += [self._jobs.get() for _ in range(self._jobs.qsize())]
            writes: list[Write] = []
            for job in jobs:
                if isinstance(job, Write):
                    writes.append(job)
                else:
                    self._write(writes)
                    writes = []
                    job()
            self._write(writes)

    def _write(self, writes: list[Write]) -> None:
        if not writes:
            return
        _with_room(writes[0].standing, partial(self._files.write, writes))
        self._reached(writes)
        if letters := [letter for write in writes for letter in write.letters]:
            if self._joining and any(isinstance(it, Synced) and it.is_welcome for _, it in letters):
                self._joining()
                self._joining = None
            self._loop.call_soon_threadsafe(self._synced, letters)

    def _checkpoint(self, standing: Standing, position: Position, batches: list[Batch], image: Image) -> None:
        """Write a checkpoint. It is given up if its files are deleted under it or do not fit, since ending the process
        could cost the quorum."""
        try:
            generation = self._files.begin_checkpoint(standing, position, batches)
        except FileNotFoundError:
            return self._end_checkpoint()
        except NoRoom:
            self._retry_at = self._ticks + _RETRY_TICKS
            return self._end_checkpoint()

        def finish() -> None:
            with suppress(FileNotFoundError, NoRoom):
                self._files.finish_checkpoint(generation, position, image)
            self._end_checkpoint()

        threading.Thread(target=self._guarded, args=[finish], name="checkpoint", daemon=True).start()

    def _end_checkpoint(self) -> None:
        self._jobs.put(self._inspect)
        self._is_checkpointing = False

    def _inspect(self) -> None:
        if not self._files.damage and not self._files.are_in_place():
            self._files.damage = "its files were deleted or changed"
            self._are_files_lost = True


def _with_room(standing: Standing, write: Callable[[], None]) -> None:
    """Write, and wait for room if the member is not sound, since it then counts for nothing. A sound member must end at
    once."""
    for tries in count():
        try:
            return write()
        except NoRoom:
            if standing.is_sound:
                raise
            if not tries:
                logger.warning("the journal must write its files again, and waits for room on its disk")
            time.sleep(_RETRY_SECONDS)


# ------------------------------------------------------------------------------------------------------------
# Reads a member's files again after a read error, which may pass. Until the member has copied another's journal, its
# own may yet prove whole.

RETRY_SECONDS = 2.0


def load(folder: Path) -> tuple[Files, Saved, bool]:
    """The member's files, what they hold, and whether some file cannot be read for now."""
    saved = (files := Files(folder)).load()
    if not files.damage:
        return files, saved, False
    if not _can_read(folder):
        return files, saved, True
    return (files := Files(folder)), files.load(), False


async def watch(folder: Path, files: Files) -> None:
    """Raise once the damaged files can be read, so that the process starts again."""
    while files.damage:
        if await asyncio.to_thread(_can_read, folder) and files.damage:
            raise Unavailable(f"{folder} can be read again")
        await asyncio.sleep(RETRY_SECONDS)


def _can_read(folder: Path) -> bool:
    try:
        for path in filter(Path.is_file, folder.iterdir()):
            path.read_bytes()
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return True


# ------------------------------------------------------------------------------------------------------------
# How far a member's journal has ever reached. It is kept outside `journal/`, so that an old copy of that shows.
#
# It is synced after the journal, and before the acknowledgement. So even after a power cut it has all that the member
# has acknowledged, and nothing that the journal never had. `journal/marks-for-pins.md` says why the two syncs cannot
# overlap.

_LOOK_SECONDS = 1
"""If the file is deleted, it is made again within this time. It is not checked at every write, since each call delays a
commit."""


class HighWater:
    def __init__(self, data: str | Path, tail: Position) -> None:
        """`tail` is the journal's end. The last process may have ended before it noted that, and this one can
        acknowledge it."""
        self._path = Path(data, "high-water")
        self._descriptor = -1
        self._tail, self._noted = tail, BLANK
        self._look_at = 0.0

    def read(self, store: str) -> Position:
        with suppress(OSError, msgspec.DecodeError):
            for payload in unframe(self._path.read_bytes()).payloads:
                its, position = msgspec.msgpack.decode(payload, type=tuple[str, Position])
                if its == store != "":
                    return position
        return BLANK

    def keep(self, synced: Sequence[Write]) -> None:
        """Note how far these writes reach, before their letters are sent. A member that cannot write this file goes on
        without it."""
        for write in synced:
            if end := write.batches[-1].end if write.batches else write.snapshot and write.snapshot.position:
                self._tail = end
        letters = (letter for write in synced for _, letter in write.letters)
        if self._tail != self._noted and any(isinstance(it, Synced) for it in letters):
            with suppress(OSError):
                self._write(synced[-1].standing.store)

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1

    def _write(self, store: str) -> None:
        if self._descriptor >= 0 and monotonic() >= self._look_at:
            self._look_at = monotonic() + _LOOK_SECONDS
            if not os.fstat(self._descriptor).st_nlink:
                self.close()
        if self._descriptor < 0:
            self._noted = BLANK
            self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
        os.pwrite(self._descriptor, frame(msgspec.msgpack.encode((store, self._tail)), 0), 0)
        if self._noted == BLANK:
            sync_folder(self._path.parent)
        self._noted = self._tail
