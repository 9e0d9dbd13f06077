"""Committing in a cluster. The journal's leader numbers the segments.

The queues of shared branches run in another process of the leader's node. So they are a short hop from their swaps,
and the leader, which every operation passes, does not build packs.
"""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial

import msgspec

from hedgerow.api.outcomes import Commit
from hedgerow.cluster.calls.link import Declined
from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.serving import Handler, Prompt, Reply, failure
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.journal.protocol import Decided, LeaderMethod
from hedgerow.cluster.journal.suspend_detector import punctual
from hedgerow.engine.core import LocalCommitter
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.graph.commits import MOVE_SECONDS, QUEUE_INLINE_BYTES, Commits, Packs
from hedgerow.engine.identity import BoundRefs, Replaced
from hedgerow.engine.landing.batch import Proposal
from hedgerow.errors import Unavailable
from hedgerow.format.records import encode
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Objects
from hedgerow.storage.reachability import probe
from hedgerow.util.tasks import spawn

_CACHE_BYTES = 64 << 20
_OPENING_SECONDS = 1.0
_PROBE_SECONDS = 1.0
_FLIGHTS = 3
"""One batch is built while the journal commits two."""
_RACING_SECONDS = 0.1
"""A busy queue moves the branch in every batch of the journal, so a second queue never wins a race against it."""
_LONG_LINE = 32
"""With more operations waiting for reservations at one branch, the leader is asked to hurry its rounds. Each
reservation lasts about three of them."""
_CUT_OFF = "it cannot reach the leader of the refs, or the objects of most zones"

_LAND = Method[tuple[str, Proposal], Commit | None]("home", "land")
QUEUES = Method[None, dict[str, int]]("home", "queues")
"""The commits that wait for each branch."""


class ClusterCommitter:
    def __init__(self, refs: JournalRefs, local: LocalCommitter) -> None:
        self._refs = refs
        self._local = local
        self._appends = refs.lists(APPEND.name, self._append_all)

    async def append(self, segment: Segment, fence: Fence) -> int | None:
        return await self._appends.add((fence, msgspec.Raw(encoded := encode(segment))), len(encoded))

    async def _append_all(self, appends: list[tuple[Fence, msgspec.Raw]]) -> list[int | None]:
        return await self._refs.decide(APPEND, (self._local.incarnation, appends))

    async def land(self, proposal: Proposal) -> Commit | None:
        """Land in this process if the branch has one writer. From its first merge or lost swap on, its queue is in a
        home."""
        if not (proposal.ref.shared or proposal.source):
            return await self._local.land(proposal)
        if not proposal.reserve_seconds:  # With a reservation it does not wait, since it holds others back.
            await self._refs.early_rounds.wait()
        return await self._refs.call_beside_leader(_LAND, (self._local.incarnation, proposal))


async def log_entries(refs: JournalRefs, first: int, _: int, is_newest: bool = False) -> list[Segment | None]:
    """The `Upstream` of the other processes' logs."""
    return await refs.call_a_follower(ENTRIES, (first, refs.leader.id if refs.leader else ""), is_newest)


class QueueHome:
    """The queues in one node's home. Any home can land any branch's commits, and two that do so at once only lose swaps
    to each other.

    A home that is cut off from the leader or the objects declines, so that its callers turn to another without waiting.
    """

    def __init__(self, bucket: Objects | None = None, is_cut_off: Callable[[], bool] = bool) -> None:
        self._bucket = bucket
        self._is_cut_from_nodes = is_cut_off
        self._waiting: set[Reply] = set()
        self._probing: asyncio.Task[None] | None = None
        self._is_cut_from_bucket = False
        self._was_in_reach = False
        """Whether this turn of the loop has found the other nodes in reach, so that a round of proposals checks only
        once."""
        self._committer: LocalCommitter | None = None
        self._opened = asyncio.Event()

    def open(self, refs: BoundRefs, objects: Objects, journal: JournalRefs | None = None) -> None:
        packs = Packs(refs, objects)
        packs.move_seconds, packs.inline_bytes = MOVE_SECONDS, QUEUE_INLINE_BYTES
        self._committer = LocalCommitter(refs, Commits(packs, _CACHE_BYTES))
        self._committer.queues.most_flights = _FLIGHTS
        self._committer.queues.swaps.patience_seconds = _RACING_SECONDS
        if journal:
            (queues := self._committer.queues).when_due = journal.rounds.join
            journal.hurries = lambda: queues.longest_line() > _LONG_LINE
        self._opened.set()

    def handlers(self) -> Mapping[str, Handler]:
        return QUEUES.served_by(self._lengths)

    def prompts(self) -> Mapping[str, Prompt]:
        return punctual({_LAND.name: self._land})

    def dismiss_if_cut_off(self) -> None:
        """Fail the waiting callers if this node is cut off, rather than have them wait while the queues try every way
        to an object. Their proposals may yet land."""
        self._was_in_reach = False
        if self._waiting and self._is_cut_from_nodes():
            waiting, self._waiting = self._waiting, set()
            for reply in waiting:
                reply(Unavailable(_CUT_OFF))

    def _land(self, body: bytes, reply: Reply) -> None:
        if self._is_cut_from_bucket:
            return reply(Declined("it cannot reach the bucket"))
        if not self._was_in_reach:
            if self._is_cut_from_nodes():
                return reply(Declined(_CUT_OFF))
            self._was_in_reach = True
            asyncio.get_running_loop().call_soon(setattr, self, "_was_in_reach", False)
        if not (committer := self._committer):
            spawn(self._land_once_open(body, reply))
            return
        incarnation, proposal = _LAND.request_in(body)
        if incarnation != committer.incarnation:
            return reply(Replaced())
        self._waiting.add(reply)
        committer.queues.submit(proposal, partial(self._answer, reply))

    def _answer(self, reply: Reply, result: Commit | Exception | None) -> None:
        if isinstance(result, Unavailable) and self._bucket and (not self._probing or self._probing.done()):
            self._probing = spawn(self._probe_until_reached(self._bucket))
        self._waiting.discard(reply)  # If it was dismissed, the caller ignores this second reply.
        reply(failure(_LAND.name.encode(), result) if isinstance(result, Exception) else encode(result))

    async def _probe_until_reached(self, bucket: Objects) -> None:
        try:
            while True:
                with suppress(Unavailable):
                    return await probe(bucket)
                self._is_cut_from_bucket = True
                await asyncio.sleep(_PROBE_SECONDS)
        finally:
            self._is_cut_from_bucket = False

    async def _lengths(self, _: None) -> dict[str, int]:
        return self._committer.queues.lengths() if self._committer else {}

    async def _land_once_open(self, body: bytes, reply: Reply) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_OPENING_SECONDS):
                await self._opened.wait()
        if not self._committer:
            return reply(Declined("it has yet to open the store"))
        self._land(body, reply)


# ------------------------------------------------------------------------------------------------------------
# The leader's calls for the log of segments. They stand apart because a supervisor must not load Arrow.

APPEND = LeaderMethod[tuple[str, list[tuple[Fence, msgspec.Raw]]], Decided]("append")
"""The caller's incarnation, and `Segment`s, which the leader has no need to decode."""
ENTRIES = LeaderMethod[tuple[int, str], list[Segment | None]]("entries")
"""Some of the log from this number, as far as it is in the map. A follower of this leader answers too."""
