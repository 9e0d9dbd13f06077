"""Routine collection: the rounds that a store runs by itself, and whose turn it is to run them."""

import asyncio
import logging
import os
import random
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import contextmanager, suppress
from typing import TypeAlias

import msgspec

from hedgerow.collect import compaction, deletion, epochs, full, keys, logparts, retention
from hedgerow.collect.archive import Archiver, move_packs
from hedgerow.collect.epochs import Ledger
from hedgerow.collect.parking import Parker
from hedgerow.collect.sweep import Swept, delete_retired, record_ledgers
from hedgerow.engine.coordination.lease import Lease
from hedgerow.engine.core import Engine
from hedgerow.engine.history import merged
from hedgerow.engine.landing.batch import stored_holders
from hedgerow.engine.operations import directory
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.records import encode, name_of, ref_in
from hedgerow.storage.refs import BULK_KEYS, prefix_end
from hedgerow.util.tasks import finish, spawn

ROUND_SECONDS = 30.0
ROUND_KEYS = 30_000
"""Rounds come sooner if more keys than this settle between them. Every member holds them in memory."""
_KEYS_A_WRITE = 4
_MOST_HURRY = 6
TAKEOVER_ROUNDS = 3
"""Another takes over from a collector that has finished no round in so many intervals."""
SILENT_CALLS, _CALLING_SECONDS = 5, 1
"""It does so at once if that collector's machine has left so many calls in a row unanswered, at one a second."""
_RECHECK_AGES = (2, 16)
"""An epoch is searched for strays when it is this many epochs old. Later, a patrol comes by."""
_MERGE_RECORDS_EACH_ROUND = BULK_KEYS

_Chore: TypeAlias = Callable[[], Coroutine[None, None, None]]

logger = logging.getLogger(__name__)


class Turn(msgspec.Struct, frozen=True, array_like=True):
    """Who began the last round, and when. It only spares effort: rounds may overlap."""

    collector: str = ""
    time: float = 0
    """A round that follows a failed one leaves this as it is, so another takes over if they keep failing."""


class Collector:
    def __init__(self, engine: Engine, round_seconds: float = ROUND_SECONDS, name: str = "") -> None:
        """One that restarts under the same `name` still has its turn."""
        self._engine = engine
        self._round_seconds = self._interval = round_seconds
        self._name = name or os.urandom(8).hex()
        self._swept = Swept()
        self._newest = 0
        """The epoch that was open when the last round began."""
        self._unsearched: list[Ledger] = []
        """Of the epochs that this collector has swept, and whose garbage it has yet to delete."""
        self._rechecked = 0
        self._patrolled = random.randrange(1 << 32)
        self._next_merge_record = records.MERGED
        self._parker = Parker(engine)
        self._is_running = self._is_leading = False
        self._chores: dict[_Chore, asyncio.Task[None]] = {}
        self._has_begun = asyncio.Event()
        self._first_chores: list[asyncio.Task[None]] = []

    async def run(
        self,
        rank: int = 0,
        wanted: Callable[[], bool] = lambda: True,
        answers: Callable[[str], Awaitable[bool]] | None = None,
    ) -> None:
        """Run a round at each interval while it is our turn. Of several, the lowest rank takes over first.

        `answers` calls the machine of the collector with some name.
        """
        clock = asyncio.get_running_loop().time
        timeout = self._round_seconds * (TAKEOVER_ROUNDS + rank / 2)
        seen, seen_at, leading = 0, clock(), rank == 0
        has_failed, self._is_running = False, True
        turn, silent, hasty_from = Turn(), "", clock()
        while wanted() and not self._engine.role:
            began = clock()
            with _logging_failure():
                turn, revision = await keys.load(self._engine.refs, keys.TURN, Turn())
                if revision != seen:
                    seen, seen_at = revision, clock()
                waited = max(clock() - seen_at, await self._now() - turn.time if revision else 0)
                leading = turn.collector == self._name if revision else rank == 0
                if is_abandoned := bool(silent) and turn.collector == silent:
                    hasty_from = clock() + timeout  # Two that cannot call each other must not trade the turn.
                if not revision and leading:
                    await self._take_turn(revision)
                elif leading or is_abandoned or waited > timeout:
                    since, has_failed = turn.time if leading and has_failed else None, True
                    with _logging_failure():
                        await self.round(revision, since)
                        leading, has_failed = True, False
                self._begin(*(self.park, self._compact) if leading else ())
                self._is_leading = leading
                self._begin(self._collect_fully)
            if not self._has_begun.is_set():
                self._first_chores = [
                    it for chore, it in self._chores.items() if leading and chore != self._compact
                ]
                self._has_begun.set()
            interval = self._interval if leading else self._round_seconds
            seconds, silent = max(interval / _MOST_HURRY, began + interval - clock()), ""
            if leading or not answers or clock() < hasty_from:
                await self._rest(seconds, leading)
            else:
                silent = await self._watch(turn.collector, answers, SILENT_CALLS + rank // 2, seconds)

    async def finish_first_turn(self) -> None:
        """Wait for what `run` does at once if it finds the turn free: a round, parking, and any full collection."""
        await self._has_begun.wait()
        await asyncio.gather(*self._first_chores)

    async def _watch(
        self, name: str, answers: Callable[[str], Awaitable[bool]], calls: int, seconds: float
    ) -> str:
        """Rest. It ends early, with the name, once that collector has left so many calls in a row unanswered."""
        clock, missed = asyncio.get_running_loop().time, 0
        until = clock() + seconds
        while missed < calls:
            if not missed and (not name or clock() + _CALLING_SECONDS > until):
                await asyncio.sleep(until - clock())
                return ""
            has_answered, _ = await asyncio.gather(answers(name), asyncio.sleep(_CALLING_SECONDS))
            missed = 0 if has_answered else missed + 1
        return name

    async def _rest(self, seconds: float, is_watchful: bool) -> None:
        """A sudden load cuts a watchful rest short, since one long round makes the next ones longer."""
        step = self._round_seconds / _MOST_HURRY
        first = None
        while is_watchful and seconds > step:
            with _logging_failure():
                end, _ = await keys.load(self._engine.refs, records.LOG_END, 0)
                first = end if first is None else first
                if (end - first) * _KEYS_A_WRITE > ROUND_KEYS:
                    return
            await asyncio.sleep(step)
            seconds -= step
        await asyncio.sleep(seconds)

    async def round(self, turn_revision: int | None = None, since: float | None = None) -> None:
        """Close all but the newest epoch, sweep, archive, and open another.

        The refs grow until the next one. So `run` waits for none of the chores that need the index, or every holder.
        """
        engine, refs, began = self._engine, self._engine.refs, time.monotonic()
        await engine.verify_refs()
        archiver = await Archiver.open(engine, await self._take_turn(turn_revision, since))
        newest = await epochs.current(refs)
        await epochs.close_before(refs, newest.epoch)
        async with Lease(refs) as lease:
            lease.cover(newest.epoch)
            with suppress(keys.Overtaken):  # Another has swept. Only what follows the scan raises this.
                async for published in record_ledgers(engine, archiver.take):
                    self._unsearched.append(published)
            for prefix in records.SETTLED:
                if prefix != records.OP:
                    async for page in keys.pages(refs, prefix):
                        await archiver.take(page)
            await archiver.publish()
        wanted = self._interval * ROUND_KEYS / max(archiver.taken, 1)
        self._interval = min(self._round_seconds, max(self._round_seconds / _MOST_HURRY, wanted))
        self._swept, _ = await keys.load(refs, keys.SWEPT, Swept())
        self._newest = newest.epoch
        chores = (
            self._delete,
            self._delete_strays,
            self._move_log,
            self._move_packs,
            self._settle_merges,
            self._release,
            self._count,
        )
        self._begin(*chores if self._is_running else ())
        tasks = [spawn(chore()) for chore in (archiver.evict, *(() if self._is_running else chores))]
        await asyncio.gather(*tasks, return_exceptions=True)  # One that fails must not stop the others.
        await finish(tasks)
        seconds = time.monotonic() - began
        level = logging.INFO if seconds > self._interval else logging.DEBUG
        logger.log(level, "swept to epoch %d in %.1f s", self._swept.epoch, seconds)

    async def _count(self) -> None:
        await logparts.count_usage(self._engine)

    async def park(self) -> None:
        with _logging_failure():
            await self._parker.round()

    def _begin(self, *chores: _Chore) -> None:
        """Start them beside the rounds, unless they are still under way."""

        async def do(chore: _Chore) -> None:
            with _logging_failure():
                await chore()

        for chore in chores:
            if chore not in self._chores or self._chores[chore].done():
                self._chores[chore] = spawn(do(chore))

    async def _delete(self) -> None:
        """What the swept epochs never published, and what was retired."""
        engine, freed = self._engine, 0
        unsearched, self._unsearched = self._unsearched, []
        for published in unsearched:
            freed += await deletion.delete_others(engine, published.epoch, published.names())
        freed += await delete_retired(engine)
        logger.log(
            logging.INFO if freed else logging.DEBUG,
            "deleted %d unpublished or retired objects",
            freed,
        )

    async def _release(self) -> None:
        await retention.release_lapsed_holds(self._engine.refs)
        await retention.release_replaced(self._engine)

    async def _compact(self) -> None:
        await compaction.compact(self._engine)

    async def _move_packs(self) -> None:
        await move_packs(self._engine, self._newest)

    async def _now(self) -> float:
        """The store's time. While its clocks disagree, turns age only by how long each collector has seen them."""
        try:
            return (await self._engine.now()).timestamp()
        except Unavailable:
            return 0

    async def _take_turn(self, revision: int | None, since: float | None = None) -> int:
        guards = {} if revision is None else {keys.TURN: revision}
        turn = Turn(self._name, await self._now() if since is None else since)
        if not (taken := await self._engine.refs.commit(guards, {keys.TURN: encode(turn)})):
            raise Unavailable("it is another collector's turn")
        return taken

    async def _move_log(self) -> None:
        await logparts.move_out(self._engine, self._swept.log)
        await logparts.shelve(self._engine, self._swept.log)

    async def _collect_fully(self) -> None:
        await (full.collect_if_due if self._is_leading else full.resume_if_abandoned)(self._engine)

    async def _delete_strays(self) -> None:
        """Delete what a paused writer, a late hedge or a repair has put in swept epochs."""
        if not (swept := self._swept.epoch):
            return
        self._patrolled += 1
        newly = range(max(self._rechecked, swept - max(_RECHECK_AGES)) + 1, swept + 1)
        due = {epoch - age for epoch in newly for age in _RECHECK_AGES if epoch > age}
        due.update(1 + (2 * self._patrolled + step) % swept for step in range(2))
        freed = 0
        for epoch in sorted(due):
            async for published in epochs.read_ledgers(self._engine, range(epoch, epoch + 1)):
                freed += await deletion.delete_others(self._engine, epoch, published.names())
        self._rechecked = swept
        logger.log(logging.INFO if freed else logging.DEBUG, "deleted %d strays", freed)

    async def _settle_merges(self) -> None:
        """Look at the next merge records, and settle those of lines that were deleted with no record of their end.

        A parked ref that has gained one is unparked, so that it takes the record along when it is parked again.
        """
        refs = self._engine.refs
        page = await refs.scan(self._next_merge_record, prefix_end(records.MERGED), _MERGE_RECORDS_EACH_ROUND)
        self._next_merge_record = (
            page[-1][0] + "\0" if len(page) == _MERGE_RECORDS_EACH_ROUND else records.MERGED
        )
        batch = {key.removeprefix(records.MERGED): entry for key, entry in page}
        fence, found, _, _ = await directory.read(self._engine, list(map(name_of, batch)))
        alive = {ref.line for ref in map(ref_in, found.values()) if ref}
        living = {name_of(line): found[name_of(line)] for line in batch if line in alive}
        await directory.unpark(self._engine, fence, living)
        ended = [line for line in batch if line not in alive]
        dropped = await self._engine.read_settled([records.DROPPED + line for line in ended])
        guards, changes = fence.guard(), dict[str, bytes | None]()
        for line in (line for line, record in zip(ended, dropped, strict=True) if record is None):
            guards |= {records.MERGED + line: batch[line].revision, records.DROPPED + line: 0}
            ending = merged.late_ending(stored_holders(batch[line]))
            changes |= {records.MERGED + line: None, records.DROPPED + line: encode(ending)}
        if changes:
            await refs.commit(guards, changes)  # If any has changed, they wait for their next turn.


@contextmanager
def _logging_failure() -> Iterator[None]:
    try:
        yield
    except (Unavailable, keys.Overtaken) as error:
        logger.info("the collection is put off: %s", error)
    except Exception:
        if threading.main_thread().is_alive():  # A program may end while its embedded store collects.
            logger.exception("the collection failed")
