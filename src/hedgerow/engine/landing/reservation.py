"""Keeping a slow writer from starving: by a reservation in its branch's queue, a notice to others, and their help."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import chain
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hedgerow.engine.coordination import lease
from hedgerow.engine.coordination.lease import LAPSE_SECONDS
from hedgerow.engine.landing.batch import Proposal
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.format import records
from hedgerow.format.change import Change
from hedgerow.format.records import decode, encode
from hedgerow.storage.refs import Entry, Refs, satisfies
from hedgerow.util.tasks import spawn

logger = logging.getLogger(__name__)


# ------------------------------------------------------------------------------------------------------------
# Notices: reservations that other processes see too. A notice is a key that fails their swaps of the branch's
# head, and makes them wait.
#
# A queue posts one only when a plan that had its reservation, or swap after swap, was overtaken from outside. That
# happens in a folder, and on a cluster's branch that has had no merge. Nothing here affects what lands, only when.

RESERVED = "reserved/"
WATCH_SECONDS = 0.25
LONGEST_SECONDS = 2.0
"""An operation that needs a longer reservation is better done by another process."""


class Notice(msgspec.Struct, frozen=True, array_like=True):
    op_id: str
    lease: str
    seconds: float
    errand: bytes = b""
    """See `Errands`."""
    digest: bytes = b""
    """The hash of the errand's request, as its op record is to have it."""


async def post_notice(refs: Refs, name: str, notice: Notice) -> None:
    """It takes the place of none but its operation's own."""
    with suppress(Unavailable):
        (entry,) = await refs.get(key := RESERVED + name)
        if not entry or decode(entry.value, type=Notice).op_id == notice.op_id:
            await refs.commit({key: entry.revision if entry else 0}, {key: encode(notice)})


async def outlast_notice(
    refs: Refs, notice: Notice, holds: Callable[[], bool], silence_seconds: float = LAPSE_SECONDS
) -> None:
    """Return in time, or once its operation has an answer, or its lease is given up or stands still."""
    seen, heard = None, time.monotonic()
    deadline = heard + notice.seconds
    while (left := deadline - time.monotonic()) > 0 and time.monotonic() - heard <= silence_seconds:
        await asyncio.sleep(min(left, WATCH_SECONDS))
        if not holds():
            return
        with suppress(Unavailable):
            answer, lease = await refs.get(records.OP + notice.op_id, notice.lease)
            if answer or (seen and not lease):
                return
            if lease != seen:
                seen, heard = lease, time.monotonic()


# ------------------------------------------------------------------------------------------------------------
# A branch's reservations. A plan that proves stale twice gets one, which holds back what would make it stale again.
#
# Plans that would spoil each other get theirs in turn. So a crowd that overlaps makes two more plans each, where a race
# would have all of them plan again for each that lands. Nothing here affects what lands, only when.

_LONGEST_WAIT_SECONDS = 3.0


class _Reservation:
    def __init__(self, stale: Proposal) -> None:
        self.proposal = stale
        self.granted = asyncio.Event()
        self.must_wait = False
        self.place = 0
        """How many reservations had been granted before this operation's first."""
        self._rests_on = {*stale.plan.premises.states, *stale.plan.premises.absent}
        self._rests_on_all_up_to = stale.plan.change.prepared.highest if stale.plan.change.prepared else 0

    @property
    def notice(self) -> Notice:
        return Notice(self.proposal.op_id, self.proposal.lease, self.proposal.reserve_seconds)

    def is_spoiled_by(self, change: Change) -> bool:
        highest = self._rests_on_all_up_to
        return (
            change.removes
            or self.proposal.rests_on_history
            or bool(change.notes or change.prepared)
            or (highest > 0 and any(number <= highest for number in chain(change.states, change.shadows)))
            or (change.changes_values and self.proposal.plan.premises.attaches is not None)
            or (bool(change.states) and self.proposal.plan.premises.rows is not None)
            or any(column in change.counts for column in self.proposal.plan.premises.counts)
            or not (self._rests_on.isdisjoint(change.states) and self._rests_on.isdisjoint(change.shadows))
        )

    def opposes(self, other: "_Reservation") -> bool:
        return self.is_spoiled_by(other.proposal.plan.change) or other.is_spoiled_by(
            self.proposal.plan.change
        )


class Reservations:
    def __init__(self, refs: Refs, changed: Callable[[], None]) -> None:
        """`changed` is called when a reservation ends."""
        self._refs = refs
        self._changed = changed
        self._granted: dict[str, _Reservation] = {}
        self._waiting: dict[str, _Reservation] = {}
        self.grants = 0

    def __bool__(self) -> bool:
        return bool(self._granted)

    def __contains__(self, op_id: str) -> bool:
        return op_id in self._granted

    @property
    def line(self) -> int:
        return len(self._waiting)

    def request(self, stale: Proposal) -> Notice | None:
        """Note that a proposal was stale, and grant or queue its reservation.

        If it was stale in spite of a reservation, it keeps that, and this returns a notice that could warn other
        processes.
        """
        if not stale.reserve_seconds:
            return None
        reservation = _Reservation(stale)
        if stale.op_id in self._granted:
            self._grant(reservation)
            return reservation.notice
        if stale.op_id in self._waiting or any(map(reservation.opposes, self._all())):
            reservation.must_wait = stale.op_id in self._waiting
            self._waiting[stale.op_id] = reservation
        else:
            self._grant(reservation)
        return None

    async def turn(self, stale: Proposal) -> None:
        """Return when it is worth planning this operation again: once it has its reservation, or after a few seconds.

        An operation that has just joined the line plans once more at once. What overtook a rerun has often left it
        nothing to add, and it then needs no reservation. Either way it keeps its place in the line.
        """
        if (reservation := self._waiting.get(stale.op_id)) and reservation.must_wait:
            with suppress(TimeoutError):
                async with asyncio.timeout(_LONGEST_WAIT_SECONDS):
                    await reservation.granted.wait()

    def release(self, op_id: str) -> None:
        if self._granted.pop(op_id, None) or self._waiting.pop(op_id, None):
            self._changed()
            waiting, self._waiting = self._waiting, {}
            for reservation in waiting.values():
                if any(map(reservation.opposes, self._all())):
                    self._waiting[reservation.proposal.op_id] = reservation
                else:
                    self._grant(reservation)

    def holds_back(self, proposal: Proposal, grants: int) -> bool:
        """Whether a reservation holds this proposal back. Only those granted before it came do, or a stream of them
        would hold it for ever."""
        change = proposal.plan.change
        return proposal.op_id not in self._granted and any(
            each.place < grants and each.is_spoiled_by(change) for each in self._granted.values()
        )

    def _all(self) -> Iterator[_Reservation]:
        return chain(self._granted.values(), self._waiting.values())

    def _grant(self, reservation: _Reservation) -> None:
        earlier = self._granted.get(reservation.proposal.op_id)
        reservation.place, self.grants = earlier.place if earlier else self.grants, self.grants + 1
        self._granted[reservation.proposal.op_id] = reservation
        reservation.granted.set()
        spawn(self._watch(reservation))

    async def _watch(self, reservation: _Reservation) -> None:
        op_id = reservation.proposal.op_id
        await outlast_notice(self._refs, reservation.notice, lambda: self._granted.get(op_id) is reservation)
        if self._granted.get(op_id) is reservation:
            self.release(op_id)


# ------------------------------------------------------------------------------------------------------------
# Helping a slow writer. Processes that wait for its notice try to run its operation themselves, so that their
# wait does not grow with its slowness.
#
# The notice carries the request, as an *errand*. A process that waits serves it under the same op id, beside the
# holder, and the first to publish wins. One process tries at a time, for a share of the notice's time. If that is too
# short for it, the notice is at most so many times as long as the work would take there.

_SHARE = 1 / 16
_GLANCE_SECONDS = 0.1


class Mandate(NamedTuple):
    """What a process that runs an errand may publish."""

    digest: bytes
    """Only the request with this hash."""
    guards: dict[str, int]
    """And only while the notice stands, however long that process is paused."""


@dataclass
class Offer:
    """An operation that is under way in this process, and that both gives and takes help."""

    errand: Callable[[], Awaitable[bytes]]
    """Its own request, or nothing if that cannot be passed on."""
    run: Callable[[bytes, Mandate], Awaitable[object]]
    """Serves another's."""
    digest: bytes = b""
    is_posted: bool = False


class Errands:
    def __init__(self, mandate: Mandate | None = None) -> None:
        self.mandate = mandate
        """It has one if its engine is running another's errand."""
        self._offers: dict[str, Offer] = {}

    def __contains__(self, op_id: str) -> bool:
        return op_id in self._offers

    @contextmanager
    def offering(self, op_id: str, offer: Offer) -> Iterator[None]:
        self._offers.setdefault(op_id, offer)
        try:
            yield
        finally:
            if self._offers.get(op_id) is offer:
                del self._offers[op_id]

    def begin(self, op_id: str, digest: bytes) -> None:
        """Call it before an operation's attempts, with the hash of its request."""
        if self.mandate and self.mandate.digest != digest:
            raise Unavailable(f"the errand {op_id!r} reads here as another request than its holder's")
        if offer := self._offers.get(op_id):
            offer.digest = digest

    async def before_retry(self, refs: Refs) -> None:
        if self.mandate:
            guards = self.mandate.guards
            if not all(map(satisfies, await refs.get(*guards), guards.values())):
                raise Unavailable("the errand is no longer posted")

    async def post(self, refs: Refs, name: str, notice: Notice) -> None:
        if self.mandate:
            return  # It has its holder's notice.
        if notice.seconds > LONGEST_SECONDS and (offer := self._offers.get(notice.op_id)):
            notice = replace(notice, errand=await offer.errand(), digest=offer.digest)
            offer.is_posted |= bool(notice.errand)
        await post_notice(refs, name, notice)

    async def outlast(self, refs: Refs, name: str, posted: Entry, holds: Callable[[], bool]) -> None:
        notice = records.decode(posted.value, type=Notice)
        if not (notice.errand and self._offers):
            return await outlast_notice(refs, notice, holds)
        mandate = Mandate(notice.digest, {RESERVED + name: posted.revision})
        helping = spawn(_help(refs, notice, mandate, next(iter(self._offers.values()))))
        try:
            await outlast_notice(refs, notice, holds)
        finally:
            helping.cancel()
        await asyncio.wait([helping])  # Its leases go, though this program may be about to end.


async def _help(refs: Refs, notice: Notice, mandate: Mandate, offer: Offer) -> None:
    """Only once the holder has shown life: a request whose program was ended long ago must not land now."""
    turn = f"{records.LEASE}errand/turn/{notice.op_id}"
    try:
        with suppress(HedgerowError, TimeoutError):
            seen = await refs.get(notice.lease)
            while (now := await refs.get(notice.lease)) in (seen, [None]):
                seen = now
                await asyncio.sleep(_GLANCE_SECONDS)
            await _take(refs, turn)
            async with lease.Lease(refs, turn) as mine:
                mine.hold(0)
                async with asyncio.timeout(max(LONGEST_SECONDS, _SHARE * notice.seconds)):
                    await offer.run(notice.errand, mandate)
    except Exception:
        logger.exception("the operation %r of another process failed here", notice.op_id)


async def _take(refs: Refs, turn: str) -> None:
    """Once it is free, or its holder is silent. It only saves work, so two may have it."""
    while True:
        (held,) = await refs.get(turn)
        if held and await lease.watch(refs, turn, held, lease.SILENCE_SECONDS, WATCH_SECONDS) != held:
            continue
        if await refs.commit({turn: held.revision if held else 0}, {turn: records.encode(0)}):
            return
