"""Writes an object to its owners, and returns when a majority of zones have it on disk."""

import asyncio
from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Any, TypeAlias

from hedgerow.cluster.calls.link import Declined
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.load import Load
from hedgerow.cluster.replicas.messages import INSPECT, PUT
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.stragglers import Stragglers
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import abandon, spawn

BACKLOG_BYTES = 48 << 20
BACKLOG_SECONDS = 1.0
"""A node that is this far behind, in either, is sent only the copies that a majority needs. Repair fetches the rest."""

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

_Copy: TypeAlias = asyncio.Future[Any]


class Writer:
    def __init__(self, placement: Placement, me: Node, disk: Disk, peers: Peers) -> None:
        self.placement = placement
        self.load = Load(placement, me, peers)
        self._me = me
        self._disk = disk
        self._peers = peers
        self._inspections = Stragglers(placement, peers)
        self.hasty_bytes: float = HASTY_BURST_BYTES
        """How many more may go to spares before `MOST_PATIENCE_SECONDS`."""
        self._backlog_bytes: Counter[str] = Counter()
        self._stragglers: defaultdict[str, dict[_Copy, float]] = defaultdict(dict)
        """For each node, the copies that their puts no longer wait for, and since when."""

    async def put(self, name: str, data: Bytes) -> None:
        began = monotonic()
        self.hasty_bytes = min(self.hasty_bytes + HASTY_SHARE * len(data), HASTY_BURST_BYTES)
        holders = await _Put(self, name, bytes(data)).run()  # Stragglers outlive the caller's buffer.
        if monotonic() - began >= RESTART_SECONDS:
            # A node that lost its copy before the last one was stored may have caught up without finding any.
            # The order of the answers does not tell which was last.
            try:
                await self._confirm(holders, name)
            except Unavailable:
                if set(holders) <= set(owners := self.placement.owners(name)):
                    raise
                await self._confirm(owners, name)  # Another machine may have handed its copy over.

    def lags(self, node: Node) -> bool:
        oldest = next(iter(self._stragglers[node.name].values()), None)
        return self._peers.is_suspect(node, "blobs") or (
            oldest is not None
            and (monotonic() - oldest > BACKLOG_SECONDS or self._backlog_bytes[node.name] >= BACKLOG_BYTES)
        )

    def send(self, node: Node, name: str, data: Bytes) -> _Copy:
        is_own = node.name == self._me.name
        began = self.load.begin(node)

        def note(copy: _Copy) -> None:
            share = None
            if not copy.cancelled() and not copy.exception():
                share = self._disk.free_share() if is_own else PUT.free_share(copy.result())
            self.load.end(node, began, len(data), share)

        copy: _Copy = self._disk.take(name, data) if is_own else PUT.start(self._peers, node, name, data)
        copy.add_done_callback(note)
        return copy

    def leave(self, copy: _Copy, node: Node, size_bytes: int) -> None:
        """Count a copy that nobody waits for any more. If it fails, repair makes up for it."""
        cost = max(size_bytes, LEAST_COST_BYTES)

        def finished(_: object) -> None:
            self._backlog_bytes[node.name] -= cost
            del self._stragglers[node.name][copy]

        self._backlog_bytes[node.name] += cost
        self._stragglers[node.name][copy] = monotonic()
        copy.add_done_callback(finished)

    async def _confirm(self, nodes: list[Node], name: str) -> None:
        """A holder's disk may hang on reads, so any majority of zones will do in the end."""
        ways = spawn(self._inspect(nodes, name)), spawn(self._confirm_elsewhere(name))
        try:
            await asyncio.wait(ways, return_when=asyncio.FIRST_COMPLETED)
            next(way for way in ways if way.done()).result()
        finally:
            abandon(ways)

    async def _confirm_elsewhere(self, name: str) -> None:
        """A good copy is durable, so those who have one are holders like any other, and are confirmed in turn."""
        nodes = self.placement.nodes
        while True:
            await asyncio.sleep(CONFIRM_SECONDS)
            replies = await self._inspections.each(INSPECT, nodes, [name])
            good = [it for it in nodes if it.name in replies and replies[it.name].conditions == ["good"]]
            if len({node.zone for node in good}) >= self.placement.majority:
                with suppress(Unavailable):
                    return await self._inspect(good, name)

    async def _inspect(self, nodes: list[Node], name: str) -> None:
        for node in nodes:
            if node.name == self._me.name:
                conditions = await self._disk.inspect([name])
            else:
                conditions = (await INSPECT.call(self._peers, node, [name])).conditions
            if conditions != ["good"]:
                raise Unavailable(f"{node.name} lost object {name} while it was being stored")


class _Put:
    """It tries one machine of a zone at a time, so its holders are all in different zones."""

    def __init__(self, writer: Writer, name: str, data: Bytes) -> None:
        self._writer = writer
        self._placement = writer.placement
        self._name = name
        self._data = data
        self._running: dict[_Copy, Node] = {}
        self._slow: set[Node] = set()
        """Those that are not counted on, while there are others to try."""
        self._untried: list[Node] = []
        self._failed: list[Node] = []
        self._holders: list[Node] = []
        self._errors: list[str] = []
        self._timer: asyncio.TimerHandle | None = None
        self._ended: asyncio.Future[list[Node]] = asyncio.get_running_loop().create_future()

    async def run(self) -> list[Node]:
        """The nodes of a majority of zones that took the object."""
        writer, size_bytes = self._writer, len(self._data)
        owners = self._placement.owners(self._name)
        for node in owners:
            if writer.lags(node):
                self._untried.append(node)
            else:
                self._start(node)
        if self._placement.has_spares:
            expected = partial(writer.load.expected_seconds, size_bytes=size_bytes)
            patience = max(LEAST_PATIENCE_SECONDS, PATIENCE_RATIO * writer.load.usual_seconds(size_bytes))
            self._doubt([node for node in self._running.values() if expected(node) > patience])
            self._untried += self._placement.spares(self._name)
            self._untried.sort(key=lambda node: (writer.lags(node), expected(node)))
            self._wait(patience, is_hasty=patience < MOST_PATIENCE_SECONDS)
        try:
            self._top_up()
            return await self._ended
        finally:
            if self._timer:
                self._timer.cancel()
            for copy, node in self._running.items():
                writer.leave(copy, node, size_bytes)

    def _start(self, node: Node) -> None:
        self._follow(self._writer.send(node, self._name, self._data), node)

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
            self._top_up()

        self._timer = asyncio.get_running_loop().call_later(seconds, lose_patience)

    def _doubt(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node not in self._slow and self._writer.hasty_bytes > 0:
                self._writer.hasty_bytes -= len(self._data)
                self._slow.add(node)

    def _top_up(self) -> None:
        """The last resorts are the machines that lag, and then the others in the zones of those that failed."""
        running, needed = self._running, self._placement.majority - len(self._holders)
        while self._untried and (
            len(running) < needed
            or (len(set(running.values()) - self._slow) < needed and not self._writer.lags(self._untried[0]))
        ):
            self._start(self._untried.pop(0))
        while self._failed and len(running) < needed:
            if stand_ins := self._placement.stand_ins(self._name, self._failed.pop(0).zone):
                self._follow(spawn(self._send_any(stand_ins)), stand_ins[0])
        if len(running) < needed:
            reasons = "; ".join(self._errors)
            self._ended.set_exception(Unavailable(f"too few zones took object {self._name}: {reasons}"))

    def _note(self, copy: _Copy) -> None:
        node = self._running.pop(copy)
        error = Unavailable("it was cancelled") if copy.cancelled() else copy.exception()
        if self._ended.done():
            return
        if error is None:
            self._holders.append(stand_in if isinstance(stand_in := copy.result(), Node) else node)
            if len(self._holders) == self._placement.majority:
                self._ended.set_result(self._holders)
        elif isinstance(error, Unavailable):
            self._errors.append(str(error))
            if node not in self._placement.stand_ins(self._name, node.zone):
                self._failed.append(node)
            self._top_up()
        else:
            self._ended.set_exception(error)

    async def _send_any(self, nodes: list[Node]) -> Node:
        """The healthiest first. One that declines costs no wait, and is not counted."""
        tries_left = STAND_IN_TRIES
        for node in sorted(nodes, key=self._writer.lags):
            try:
                await self._writer.send(node, self._name, self._data)
                return node
            except Unavailable as error:
                failure = error
                if not (tries_left := tries_left - (not isinstance(error, Declined))):
                    break
        raise failure
