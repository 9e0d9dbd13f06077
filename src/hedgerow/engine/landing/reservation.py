"""A branch's reservations. A plan that proves stale twice gets one, which holds back what would make it stale again.

Plans that would spoil each other get theirs in turn. So a crowd that overlaps makes two more plans each, where a race
would have all of them plan again for each that lands. Nothing here affects what lands, only when.
"""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import chain

from hedgerow.engine.landing.batch import Proposal
from hedgerow.engine.landing.notices import Notice, outlast
from hedgerow.format.change import Change
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import spawn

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
        await outlast(self._refs, reservation.notice, lambda: self._granted.get(op_id) is reservation)
        if self._granted.get(op_id) is reservation:
            self.release(op_id)
