"""Writes an object to its owners, and returns when what they have on disk covers it."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Any, TypeAlias

from hedgerow.cluster.calls.frames import size_of
from hedgerow.cluster.calls.link import Declined
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map.coverage import Report, coverage
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.holder import Holder
from hedgerow.cluster.replicas.load import Load
from hedgerow.cluster.replicas.messages import PUT, REPORT, SKIM, Reports, Stale
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.stragglers import Stragglers
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.codec import NUMBERS
from hedgerow.storage.coding.keys import Held, key_of
from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.objects import Bytes, epoch_of
from hedgerow.storage.securing import is_again
from hedgerow.util.tasks import abandon, drop_frames, offload, spawn

BACKLOG_BYTES = 48 << 20
BACKLOG_SECONDS = 1.0
"""A node that is this far behind, in either, is sent only what a put cannot do without. Repair fetches the rest."""

STAND_IN_TRIES = 2
LEAST_COST_BYTES = 32 << 10
RESTART_SECONDS = 1.0
"""A node that may have lost copies waits this long before it catches up, so a quicker put has ended by then."""
CONFIRM_SECONDS = 5
"""If the holders take longer to confirm a slow put, the other nodes are asked too."""

LEAST_PATIENCE_SECONDS = 0.1
PATIENCE_RATIO = 5
"""A spare is sent a copy when an owner takes this many times as long as is usual."""
HASTY_SHARE = 0.03
HASTY_BURST_BYTES = 2 << 20
"""Such copies are at most this share of the bytes, since on busy disks they only add to the wait."""
MOST_PATIENCE_SECONDS = 0.5
"""After this, or after the usual patience if that is longer, a spare is sent a copy regardless."""

_Copy: TypeAlias = asyncio.Future[Node]


class _TooFew(Unavailable):
    """Too few zones took fragments of this k, or did so in time."""


class Writer:
    def __init__(self, disk: Disk, peers: Peers) -> None:
        self.load = Load(peers)
        self._placement = Placement.following(peers.live)
        self._holder = Holder(disk, peers.live)
        self._peers = peers
        self._inspections = Stragglers(peers)
        self.hasty_bytes: float = HASTY_BURST_BYTES
        """How many more may go to spares before `MOST_PATIENCE_SECONDS`."""
        self._backlog_bytes: Counter[str] = Counter()
        self._stragglers: defaultdict[str, dict[_Copy, float]] = defaultdict(dict)
        """For each node, the copies that their puts no longer wait for, and since when."""

    async def put(self, name: str, data: Bytes) -> None:
        """Fragments of another layout or k do not count, so to change either is to start again."""
        self.hasty_bytes = min(self.hasty_bytes + HASTY_SHARE * len(data), HASTY_BURST_BYTES)
        data, away = bytes(data), set[Node]()  # Stragglers outlive the caller's buffer.
        most = NUMBERS
        while True:
            placement, began = self._placement(), monotonic()
            k = min(self._choose_k(placement, len(data), away), most)
            try:
                holders = await _Put(self, placement, name, data, k, away).run()
                break
            except Stale as error:
                await self._peers.live.at_least(error.since)
                if self._placement().layout.since < error.since:
                    raise
            except _TooFew as error:
                if not (most := k - 1):
                    raise Unavailable(str(error)) from None
        if monotonic() - began >= RESTART_SECONDS:
            # A node that lost its copy before the last one was stored may have caught up without finding any.
            # The order of the answers does not tell which was last.
            await self._confirm(placement, holders, name)

    def lags(self, node: Node) -> bool:
        oldest = next(iter(self._stragglers[node.id].values()), None)
        return self._peers.is_suspect(node, "blobs") or (
            oldest is not None
            and (monotonic() - oldest > BACKLOG_SECONDS or self._backlog_bytes[node.id] >= BACKLOG_BYTES)
        )

    def send(self, node: Node, since: int, key: str, parts: list[Bytes]) -> _Copy:
        """Its result is the node."""
        copy: _Copy = asyncio.get_running_loop().create_future()
        is_own, began = node == self._peers.live.me, self.load.begin(node)

        def note(call: asyncio.Future[Any]) -> None:
            share = None
            try:
                if call.cancelled():
                    raise Unavailable("it was cancelled")
                share = (taken := call.result() if is_own else PUT.taken(call.result())).free_share
                taken.check(since)
            except Exception as error:
                if isinstance(error, Unavailable):
                    drop_frames(error)
                copy.set_exception(error)
            else:
                copy.set_result(node)
            self.load.end(node, began, size_of(parts), share)

        if is_own:
            taking = self._holder.take(since, {key: b"".join(parts)}, is_again=is_again())
            spawn(taking).add_done_callback(note)
        else:
            PUT.start(self._peers, node, since, {key: parts}).add_done_callback(note)
        return copy

    def leave(self, copy: _Copy, node: Node, size_bytes: int) -> None:
        """Count a copy that nobody waits for any more. If it fails, repair makes up for it."""
        cost = max(size_bytes, LEAST_COST_BYTES)

        def finished(_: object) -> None:
            self._backlog_bytes[node.id] -= cost
            del self._stragglers[node.id][copy]

        self._backlog_bytes[node.id] += cost
        self._stragglers[node.id][copy] = monotonic()
        copy.add_done_callback(finished)

    def _choose_k(self, placement: Placement, size_bytes: int, away: set[Node]) -> int:
        if (k := placement.usual_k(size_bytes)) == 1:
            return k
        well = sum(not all(it in away or self.lags(it) for it in team) for team in placement.zones.values())
        return max(min(k, well - placement.layout.f), 1)

    async def _confirm(self, placement: Placement, holders: list[Node], name: str) -> None:
        """A holder's disk may hang on reads, or it may have handed its fragment over. So any others will do."""
        asked = spawn(self._are_enough(placement, holders, name))
        try:
            while True:
                await asyncio.wait([asked], timeout=CONFIRM_SECONDS)
                if (has_ended := asked.done()) and asked.result():
                    return
                # What is reported is durable, so those who have it are holders too, and are confirmed in turn.
                are_enough = partial(_are_covering, placement, name)
                replies = await self._inspections.each(REPORT, placement.nodes, [name], are_enough)
                others = [placement.by_id[id] for id, reply in replies.items() if reply.found[0].sound]
                with suppress(TimeoutError):
                    async with asyncio.timeout(CONFIRM_SECONDS):
                        if are_enough(replies) and await self._are_enough(placement, others, name):
                            return
                if has_ended:
                    gone = ", ".join(node.name for node in holders if node not in others) or "a node"
                    raise Unavailable(f"{gone} lost object {name} while it was being stored, or went away")
        finally:
            abandon([asked])

    async def _are_enough(self, placement: Placement, nodes: list[Node], name: str) -> bool:
        me = self._peers.live.me
        replies = await SKIM.each(self._peers, [node for node in nodes if node != me], [name])
        if me in nodes:
            replies[me.id] = await self._holder.report([name], verifies=False)
        return _are_covering(placement, name, replies)


def _are_covering(placement: Placement, name: str, replies: Mapping[str, Reports]) -> bool:
    return _is_covered(placement, name, {id: reply.report(0) for id, reply in replies.items()})


def _is_covered(placement: Placement, name: str, reports: Mapping[str, Report]) -> bool:
    return coverage(placement.map, epoch_of(name), reports).state == "covered"


class _Put:
    """One try, at one k. It tries one machine of a zone at a time, and adds those that let it down to `away`."""

    def __init__(
        self, writer: Writer, placement: Placement, name: str, data: bytes, k: int, away: set[Node]
    ) -> None:
        self._writer = writer
        self._placement = placement
        self._name = name
        self._data = data
        self._k = k
        self._away = away
        self._needed = k + placement.layout.f
        self._size_bytes = Cut(len(data), k).piece_bytes
        self._row = placement.row(name)
        self._numbers = {node.zone: number for number, node in enumerate(self._row)}
        self._made: list[list[Bytes]] = []
        """The owners' fragments."""
        self._running: dict[_Copy, Node] = {}
        self._slow: set[Node] = set()
        """Those that are not counted on, while there are others to try."""
        self._untried: list[Node] = []
        self._failed: list[Node] = []
        self._holders: dict[str, Report] = {}
        self._errors: list[str] = []
        self._timer: asyncio.TimerHandle | None = None
        self._ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self) -> list[Node]:
        """The nodes whose fragments cover the object."""
        writer, size_bytes = self._writer, self._size_bytes
        owners = self._placement.owners(self._name, self._k)
        made = self._name, self._data, self._k, range(len(owners))
        self._made = await offload(len(self._data) - size_bytes, fragments.encode, *made)
        for node in owners:
            if self._lags(node):
                self._untried.append(node)
            else:
                self._start(node)
        if len(self._row) > len(owners) or self._k > 1:
            expected = partial(writer.load.expected_seconds, size_bytes=size_bytes)
            patience = max(LEAST_PATIENCE_SECONDS, PATIENCE_RATIO * writer.load.usual_seconds(size_bytes))
            self._untried += self._row[len(owners) :]
            self._doubt([node for node in self._running.values() if expected(node) > patience])
            self._untried.sort(key=lambda node: (self._lags(node), expected(node)))
            self._wait(patience, is_hasty=patience < MOST_PATIENCE_SECONDS)
        else:
            self._wait(MOST_PATIENCE_SECONDS, is_hasty=False)
        try:
            self._top_up()
            await self._ended
            return [self._placement.by_id[id] for id in self._holders]
        finally:
            if self._timer:
                self._timer.cancel()
            for copy, node in self._running.items():
                writer.leave(copy, node, size_bytes)

    def _lags(self, node: Node) -> bool:
        return node in self._away or self._writer.lags(node)

    def _send(self, node: Node) -> _Copy:
        k, number = held = self._held(node)
        [parts] = self._made[number : number + 1] or fragments.encode(self._name, self._data, k, [number])
        return self._writer.send(node, self._placement.layout.since, key_of(self._name, held), parts)

    def _held(self, node: Node) -> Held:
        return Held(self._k, self._numbers[node.zone])

    def _start(self, node: Node) -> None:
        self._follow(self._send(node), node)

    def _follow(self, copy: _Copy, node: Node) -> None:
        self._running[copy] = node
        copy.add_done_callback(self._note)

    def _wait(self, seconds: float, is_hasty: bool) -> None:
        def lose_patience() -> None:
            if self._ended.done():
                return
            if is_hasty:
                self._doubt(list(self._running.values()))
                self._wait(MOST_PATIENCE_SECONDS - seconds, is_hasty=False)
            else:
                self._slow.update(self._running.values())
                self._watch(len(self._holders), max(seconds, MOST_PATIENCE_SECONDS))
            self._top_up()

        self._timer = asyncio.get_running_loop().call_later(seconds, lose_patience)

    def _watch(self, count: int, seconds: float) -> None:
        """If nobody else answers for so long, start again without them, if enough have answered for a lower k.

        If not, turn to the zones that failed or lagged, as soon as they are well: a hung disk may never answer.
        """

        def decide() -> None:
            if self._ended.done():
                return
            if len(self._holders) == count > self._placement.layout.f:
                self._away.update(self._running.values())
                self._ended.set_exception(_TooFew(f"too few zones took object {self._name} in time"))
                return
            self._watch(len(self._holders), seconds)
            if len(self._holders) == count:
                self._forgive()
                self._top_up()

        self._timer = asyncio.get_running_loop().call_later(seconds, decide)

    def _forgive(self) -> None:
        holders = map(self._placement.by_id.__getitem__, self._holders)
        taken = {node.zone for node in (*holders, *self._running.values())}
        self._away.clear()
        self._failed.clear()
        self._slow.update(self._running.values())
        self._untried = sorted((node for node in self._row if node.zone not in taken), key=self._lags)

    def _doubt(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node not in self._slow and self._writer.hasty_bytes > 0:
                self._writer.hasty_bytes -= self._size_bytes * (len(self._slow) < len(self._untried))
                self._slow.add(node)

    def _top_up(self) -> None:
        """First the row, and then others in its zones. One that lags is not tried merely because some are slow."""
        running, needed = self._running, self._needed - len(self._holders)

        def is_wanted(node: Node) -> bool:
            return len(running) < needed or (
                len(set(running.values()) - self._slow) < needed and not self._lags(node)
            )

        while self._untried and is_wanted(self._untried[0]):
            self._start(self._untried.pop(0))
        for vacant in (self._failed, self._untried) if self._slow or len(running) < needed else ():
            for node in list(vacant):
                if any(map(is_wanted, stand_ins := self._placement.stand_ins(self._name, node))):
                    vacant.remove(node)
                    self._follow(spawn(self._send_any(stand_ins)), stand_ins[0])
        if len(running) < needed:
            reasons = "; ".join(self._errors)
            self._ended.set_exception(_TooFew(f"too few zones took object {self._name}: {reasons}"))

    def _note(self, copy: _Copy) -> None:
        node = self._running.pop(copy)
        error = Unavailable("it was cancelled") if copy.cancelled() else copy.exception()
        if self._ended.done():
            return
        if error is None:
            self._holders[copy.result().id] = Report([self._held(node)])
            if len(self._holders) >= self._needed and _is_covered(self._placement, self._name, self._holders):
                self._ended.set_result(None)
        elif isinstance(error, Unavailable) and not isinstance(error, Stale):
            self._errors.append(str(error))
            self._away.add(node)
            if node in self._row:
                self._failed.append(node)
            self._top_up()
        else:
            self._ended.set_exception(error)

    async def _send_any(self, nodes: list[Node]) -> Node:
        """The healthiest first. One that declines costs no wait, and is not counted."""
        tries_left = STAND_IN_TRIES
        for node in sorted(nodes, key=self._lags):
            try:
                return await asyncio.shield(self._send(node))
            except Stale:
                raise
            except Unavailable as error:
                failure = error
                self._away.add(node)
                if not (tries_left := tries_left - (not isinstance(error, Declined))):
                    break
        raise failure
