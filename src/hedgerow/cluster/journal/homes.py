"""Homes in a cluster. The log's and the branches' are in the journal's leader, where a swap needs no further hop."""

from collections.abc import Awaitable, Callable, Mapping
from functools import partial

import msgspec

from hedgerow.api.outcomes import Commit
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.journal.protocol import NOT_LEADING
from hedgerow.cluster.journal.runner import Runner
from hedgerow.cluster.journal.service import FollowerRefs, LeaderRefs
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.engine.core import LocalHomes
from hedgerow.engine.data.segment_log import Fence, Log
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.graph.packs import MOVE_SECONDS, Packs
from hedgerow.engine.incarnation import BoundRefs, Replaced
from hedgerow.engine.landing.batch import Proposal
from hedgerow.format import records
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Objects

_CACHE_BYTES = 64 << 20

_encode = msgspec.msgpack.encode
_APPEND = msgspec.msgpack.Decoder(tuple[str, Segment, Fence])
_NUMBER = msgspec.msgpack.Decoder(int | None)
_PROPOSAL = msgspec.msgpack.Decoder(tuple[str, Proposal])
_SEGMENTS = msgspec.msgpack.Decoder(list[Segment | None])
_LANDED = msgspec.msgpack.Decoder(Commit | None)


def candidates(cluster: Cluster, name: str) -> list[Node]:
    """The nodes that may take on a named job, in order. Those without data have the quietest links, and come first."""
    return sorted(Peers.ranked(name, cluster.nodes), key=lambda node: (node.storage or node.index, node.refs))


class ClusterHomes:
    def __init__(self, refs: JournalRefs, local: LocalHomes) -> None:
        self._refs = refs
        self._local = local

    async def append(self, segment: Segment, fence: Fence) -> int | None:
        body = _encode((self._local.incarnation, segment, fence))
        number: int | None = _NUMBER.decode(await self._refs.call("append", body))
        return number

    async def land(self, proposal: Proposal) -> Commit | None:
        """A branch with one writer needs no home. Its first merge, or lost swap, gives it one."""
        if not (proposal.ref.shared or proposal.source):
            return await self._local.land(proposal)
        body = _encode((self._local.incarnation, proposal))
        landed: Commit | None = _LANDED.decode(await self._refs.call("land", body))
        return landed


async def log_entries(refs: JournalRefs, first: int, _: int) -> list[Segment | None]:
    """The `Upstream` of the other processes' logs."""
    return _SEGMENTS.decode(await refs.call_a_follower("entries", b"%d" % first))


class _Reign:
    """The homes for as long as one member leads one incarnation. Nothing that they remember is used after that."""

    def __init__(self, refs: LeaderRefs, record: bytes, objects: Objects) -> None:
        self.refs = refs
        self.record = record
        bound = BoundRefs(refs, record)
        packs = Packs(bound, objects)
        packs.move_seconds = MOVE_SECONDS
        self.homes = LocalHomes(bound, Commits(packs, _CACHE_BYTES))

    async def append(self, body: bytes) -> bytes:
        incarnation, segment, fence = _APPEND.decode(body)
        return _encode(await self._homes_of(incarnation).append(segment, fence))

    async def land(self, body: bytes) -> bytes:
        incarnation, proposal = _PROPOSAL.decode(body)
        return _encode(await self._homes_of(incarnation).land(proposal))

    def _homes_of(self, incarnation: str) -> LocalHomes:
        if incarnation != self.homes.incarnation:
            raise Replaced
        return self.homes


class LeaderHomes:
    def __init__(self, runner: Runner, objects: Objects) -> None:
        self._runner = runner
        self._objects = objects
        self._log = Log(FollowerRefs(runner), objects, 0)
        self._reign: _Reign | None = None

    def handlers(self) -> Mapping[str, Handler]:
        homes = {method.__name__: partial(self._serve, method) for method in (_Reign.append, _Reign.land)}
        return {**homes, "entries": self._entries}

    def queues(self) -> dict[str, int]:
        reign = self._current()
        return reign.homes.queues.lengths() if reign else {}

    async def _serve(self, method: Callable[[_Reign, bytes], Awaitable[bytes]], body: bytes) -> bytes:
        reign = self._current()
        return await method(reign, body) if reign else NOT_LEADING

    async def _entries(self, body: bytes) -> bytes:
        """A follower gives those that it has, if any."""
        first, reign = int(body), self._current()
        if reign:
            return _encode(reign.homes.sequencer.recent(first) or await self._log.read(first))
        entries = await self._log.read(first) if self._runner.member.replica.is_voter else []
        return _encode(entries) if entries else NOT_LEADING

    def _current(self) -> _Reign | None:
        member, reign = self._runner.member, self._reign
        record, _ = member.table.rows.get(records.STORE, (b"", 0))
        if not (reign and reign.refs.is_current and reign.record == record):
            is_serving = member.is_serving and record
            self._reign = _Reign(LeaderRefs(self._runner), record, self._objects) if is_serving else None
        return self._reign
