"""Carries copies and fragments to their holders in *rounds*: one call to each holder, for all the puts of a round.

A call costs both ends far more than a fragment does. So in a busy front a round waits until it has a put for a third of
the requests in progress. That adds a like share to a request's time, whatever the load, and nothing for a lone caller.
See `journal/puts-in-rounds.md`.
"""

import asyncio
import math
from collections import Counter, defaultdict
from contextvars import copy_context
from functools import partial
from time import monotonic
from typing import Any, Protocol

from hedgerow.cluster.calls.frames import waits
from hedgerow.cluster.calls.peers import BULK_BYTES, Peers
from hedgerow.cluster.replicas.holder import Holder
from hedgerow.cluster.replicas.messages import PUT, Taken
from hedgerow.cluster.replicas.placement import Load, Placement
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.copies import is_again
from hedgerow.storage.objects import Bytes
from hedgerow.storage.reserve import reserve_is_open
from hedgerow.storage.urgency import is_background, is_cold
from hedgerow.util.tasks import drop_frames, pace, spawn

CROWD_SHARE, WIDE_CROWD_SHARE = 1 / 3, 1 / 2
WIDE_MACHINES = 20
"""With so many machines, a round costs enough to be worth waiting for `WIDE_CROWD_SHARE`."""
ENOUGH_PUTS = 32
"""A round waits for no more puts than this, however many requests are in progress."""
SECONDS_A_HOLDER = 0.02
MOST_SECONDS = 0.3
"""Rounds are at most so far apart, for each machine that they call, and in all."""
SPARE_SHARE, MOST_SPARE_SHARE = 1 / 4, 1 / 12
"""Unless a round is full, its holders may wait to share a sync with other fronts' rounds. They get the first share of
the time that this round has waited, and at most the second share of the longest that it could have."""
COMPANY_SECONDS = 1.0
"""Rounds wait only for so long after two puts have overlapped. The crowd may consist of readers."""
MOST_PUTS = 256
PARCEL_BYTES = BULK_BYTES * 7 // 16
"""A round leaves once it has so much for one holder. A larger fragment goes by itself."""

BACKLOG_BYTES = 48 << 20
BACKLOG_SECONDS = 1.0
"""A node that is this far behind, in either, is sent only what a put cannot do without. Repair fetches the rest."""
LEAST_COST_BYTES = 32 << 10


class Sender(Protocol):
    """A put, as its round sees it."""

    def watch(self, parcel_bytes: int) -> None:
        """Its round has left, with at most so much for one holder."""

    def note(self, parcel: "Parcel") -> None:
        """A call with one of its fragments has ended."""


class Parcel:
    """What one call takes to one holder."""

    __slots__ = "error", "kept", "node", "senders", "size_bytes", "unsound"

    def __init__(self, node: Node) -> None:
        self.node = node
        self.kept: dict[str, list[Bytes]] = {}
        self.senders: list[Sender] = []
        self.size_bytes = 0
        self.error: Exception | None = None
        self.unsound: tuple[str, ...] = ()
        """The keys whose bytes the holder found wrong. Unless there is an `error`, it has synced the rest."""


def _most_apart(placement: Placement) -> float:
    return min(SECONDS_A_HOLDER * (len(placement.layout.machines) - 1), MOST_SECONDS)


class Round:
    """Puts that travel together. They share a layout and the settings of a call, and what they send after the round has
    left shares calls too."""

    def __init__(self, post: "Post", placement: Placement) -> None:
        self.post, self.placement = post, placement
        self.senders: list[Sender] = []
        self.awaited = 0
        """How many of its puts a request waits for."""
        self.parcel_bytes = 0
        """The size of its largest parcel."""
        self.left_at: float | None = None
        self.is_urgent = self._has_waited = False
        self._opened_at = monotonic()
        self._parcels: dict[str, Parcel] = {}
        self._due: asyncio.Handle | None = None
        self._context = copy_context()
        self._context.run(waits.set, None)  # Each put reports its own wait.

    def add(self, sender: Sender, node: Node, key: str, parts: list[Bytes]) -> Parcel:
        if (parcel := self._parcels.get(node.id)) is None:
            parcel = self._parcels[node.id] = Parcel(node)
            if self.left_at is not None:
                self.leave_after(0)
        parcel.kept[key] = parts
        parcel.senders.append(sender)
        parcel.size_bytes += len(parts[-1])
        if parcel.size_bytes > self.parcel_bytes:
            self.parcel_bytes = parcel.size_bytes
        return parcel

    def leave_after(self, seconds: float) -> None:
        """Send the round after so long, or with 0 at the end of the loop's turn. Only 0 replaces an earlier time."""
        loop = asyncio.get_running_loop()
        if seconds > 0:
            self._has_waited = True
            self._due = self._due or loop.call_later(seconds, self._leave, context=self._context)
        else:
            if self._due:
                self._due.cancel()
            self._due = loop.call_soon(self._leave, context=self._context)

    def _leave(self) -> None:
        parcels, senders, self._parcels, self.senders, self._due = self._parcels, self.senders, {}, [], None
        spare_seconds = 0.0
        if self.left_at is None:
            self.left_at = monotonic()
            if self._has_waited and not self.is_urgent and self.awaited < ENOUGH_PUTS:
                waited = self.left_at - self._opened_at
                spare_seconds = min(SPARE_SHARE * waited, MOST_SPARE_SHARE * _most_apart(self.placement))
        for parcel in parcels.values():
            self.post.send(parcel, self.placement.layout.since, spare_seconds)
        for sender in senders:
            sender.watch(self.parcel_bytes)


class Post:
    """One process's rounds, and which holders are behind with them."""

    def __init__(self, holder: Holder, peers: Peers, load: Load) -> None:
        self.load = load
        self.puts = 0
        """How many puts are under way."""
        self._holder = holder
        self._peers = peers
        self._open: Round | None = None
        self._last_left_at = self._overlapped_at = -math.inf
        self._backlog_bytes: Counter[str] = Counter()
        self._stragglers: defaultdict[str, dict[Parcel, float]] = defaultdict(dict)
        """For each node, the calls that some put no longer waits for, and since when."""

    def round_for(self, placement: Placement, size_bytes: int) -> Round:
        """The round that a put with fragments of this size is to `join`, in this turn of the loop."""
        if size_bytes > PARCEL_BYTES or is_cold() or reserve_is_open() or is_again():
            return Round(self, placement)
        if last := self._open:
            has_room = len(last.senders) < MOST_PUTS and last.parcel_bytes < PARCEL_BYTES
            if last.left_at is not None:
                self._last_left_at = last.left_at
            elif has_room and last.placement is placement:
                return last
            else:
                last.leave_after(0)
                self._last_left_at = monotonic()
        self._open = Round(self, placement)
        return self._open

    def join(self, round: Round, sender: Sender, *, may_wait: bool) -> None:
        """Make a put one of its round's senders, once it has added its fragments, and decide when the round leaves."""
        round.senders.append(sender)
        round.awaited += not is_background()
        round.is_urgent |= not may_wait
        now, seconds = monotonic(), 0.0
        if self.puts > 1:
            self._overlapped_at = now
        share = WIDE_CROWD_SHARE if len(round.placement.layout.machines) >= WIDE_MACHINES else CROWD_SHARE
        is_short = round.awaited + 1 <= min(share * pace.quick, ENOUGH_PUTS)
        may_wait = may_wait and round is self._open and round.parcel_bytes < PARCEL_BYTES
        if is_short and may_wait and now < self._overlapped_at + COMPANY_SECONDS:
            seconds = self._last_left_at + _most_apart(round.placement) - now
        round.leave_after(seconds)

    def lags(self, node: Node) -> bool:
        if self._peers.is_suspect(node, "blobs"):
            return True
        return bool(left := self._stragglers[node.id]) and (
            monotonic() - next(iter(left.values())) > BACKLOG_SECONDS
            or self._backlog_bytes[node.id] >= BACKLOG_BYTES
        )

    def send(self, parcel: Parcel, since: int, spare_seconds: float) -> None:
        node, kept, parcel.kept = parcel.node, parcel.kept, {}
        call: asyncio.Future[Any]
        if is_own := node.id == self._peers.live.me.id:
            joined = {key: b"".join(parts) for key, parts in kept.items()}
            call = spawn(self._holder.take(since, joined, is_again=is_again()))
        else:
            call = PUT.start(self._peers, node, since, kept, spare_seconds)
        call.add_done_callback(partial(self._end, parcel, tuple(kept), is_own, since, self.load.begin(node)))

    def leave(self, parcel: Parcel) -> None:
        """Count a call that a put has ended without. If it fails, repair makes up for it."""
        if parcel not in (left := self._stragglers[id := parcel.node.id]) and not parcel.kept:
            left[parcel] = monotonic()
            self._backlog_bytes[id] += max(parcel.size_bytes, LEAST_COST_BYTES)

    def _end(
        self,
        parcel: Parcel,
        keys: tuple[str, ...],
        is_own: bool,
        since: int,
        began: float,
        call: asyncio.Future[Any],
    ) -> None:
        node, share = parcel.node, None
        try:
            if call.cancelled():
                raise Unavailable("it was cancelled")
            taken: Taken = call.result() if is_own else PUT.taken(call.result())
            share, parcel.unsound = taken.free_share, taken.unsound
            taken.check(since)
            if taken.unsound and not set(keys).issuperset(taken.unsound):
                raise Unavailable(f"a key was damaged on its way to {node.name}")
        except Exception as error:
            if isinstance(error, Unavailable):
                drop_frames(error)
            parcel.error = error
        self.load.end(node, began, parcel.size_bytes, share)
        senders, parcel.senders = parcel.senders, []
        for sender in senders:
            sender.note(parcel)
        if self._stragglers[node.id].pop(parcel, None) is not None:
            self._backlog_bytes[node.id] -= max(parcel.size_bytes, LEAST_COST_BYTES)
