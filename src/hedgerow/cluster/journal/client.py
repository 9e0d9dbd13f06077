"""Calls to the journal's leader, whoever that is now."""

import asyncio
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import partial
from time import monotonic

from msgspec import msgpack

from hedgerow.cluster.calls.connectivity import Reach
from hedgerow.cluster.calls.peers import Peers, first_answer
from hedgerow.cluster.journal.funnels import METHODS, Route
from hedgerow.cluster.journal.protocol import NOT_LEADING, Status
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.metadata.election import Order
from hedgerow.storage.refs import Entry, Guard
from hedgerow.util.tasks import abandon, spawn

_SEARCH_SECONDS = 2.5
_RETRY_SECONDS = 0.05
_WATCH_SECONDS = 0.2
_HEDGE_SECONDS = 0.1
_ATTEMPTS = 3
_RECOVERY_SECONDS = 20

_encode = msgpack.encode
_ENTRIES = msgpack.Decoder(list[Entry | None])
_PAGE = msgpack.Decoder(list[tuple[str, Entry]])
_NODE = msgpack.Decoder(Node | None)
_REVISION = msgpack.Decoder(int | None)


class JournalRefs:
    def __init__(self, cluster: Cluster, peers: Peers, me: Node | None = None) -> None:
        """A process of the node `me` uses that zone's funnels. Any other always calls the leader itself."""
        self._peers = peers
        self._route = me and Route(cluster, me, peers)
        self._members = cluster.members()
        ranked = peers.ranked(me.name if me else "", self._members)
        self._nearest = sorted(ranked, key=lambda node: not me or node.zone != me.zone)
        self._leader: Node | None = None
        self._search: asyncio.Task[None] | None = None
        self._calls = 0
        self._is_watched = False
        self.reach = Reach(peers, self._members)

    async def get(self, *keys: str) -> list[Entry | None]:
        return _ENTRIES.decode(await self.call("get", _encode(keys)))

    async def scan(self, start: str, end: str, limit: int) -> list[tuple[str, Entry]]:
        return _PAGE.decode(await self.call("scan", _encode((start, end, limit))))

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        """It is sent once only: a second try would report a failed guard if the first had been applied."""
        revision: int | None = _REVISION.decode(await self.call("commit", _encode((guards, changes)), 1))
        if revision and self._route:
            self._route.see(revision)
        return revision

    async def uptime(self) -> float:
        """That of a majority, which has had every write since in memory. A silent member may have just started."""

        async def ask(node: Node) -> float:
            with suppress(Unavailable):
                return (await ask_status(self._peers, node)).uptime
            return 0

        return sorted(await asyncio.gather(*map(ask, self._members)), reverse=True)[len(self._members) // 2]

    async def call(self, method: str, body: bytes, attempts: int = _ATTEMPTS) -> bytes:
        """Run a handler of the leader. An attempt that fails may have run."""
        if self._route and method in METHODS and (funnel := self._route.funnel()):
            try:
                answer = await self._peers.call(funnel, "home", METHODS[method], body)
            except Unavailable:
                self._route.fail()
                if not (attempts := attempts - 1):
                    raise
            else:
                self.reach.prove()
                return answer
        return await self.call_directly(method, body, attempts)

    async def call_a_follower(self, method: str, body: bytes) -> bytes:
        """For facts that never change. The leader is asked if the cluster is small, or the follower slow or behind."""
        followers = [node for node in self._nearest if node is not self._leader]
        if not (self._route and self._route.is_large and followers):
            return await self.call(method, body)

        async def ask() -> bytes:
            follower = self._peers.healthy_first(followers, "journal")[0]
            if (answer := await self._peers.call(follower, "journal", method, body)) == NOT_LEADING:
                raise Unavailable(f"{follower.name} is behind")
            return answer

        return await first_answer([ask, partial(self.call, method, body)], _HEDGE_SECONDS)

    async def call_directly(self, method: str, body: bytes, attempts: int = 1) -> bytes:
        self._calls += 1
        if not self._is_watched:
            self._watch_later()
        try:
            while True:
                leader = self._leader or await self._find()
                try:
                    if (answer := await self._peers.call(leader, "journal", method, body)) != NOT_LEADING:
                        self.reach.prove()
                        return answer
                except Unavailable:
                    self._doubt(leader)
                    if not (attempts := attempts - 1):
                        raise
                else:
                    self._doubt(leader)
        finally:
            self._calls -= 1

    def _doubt(self, leader: Node) -> None:
        if self._leader is leader:
            self._leader = None
            if self._search:  # It is not asking that member.
                self._search.cancel()
                self._search = None

    async def _find(self) -> Node:
        deadline = monotonic() + _SEARCH_SECONDS
        while not self._leader:
            if (left := deadline - monotonic()) <= 0:
                raise Unavailable("the refs have no leader that this node can reach")
            await asyncio.wait([self._searching()], timeout=left)
        return self._leader

    def _watch_later(self) -> None:
        self._is_watched = True
        asyncio.get_running_loop().call_later(_WATCH_SECONDS, self._watch)

    def _watch(self) -> None:
        """A leader that is paused or cut off refuses nothing. So while calls are slow, ask for its successor."""
        self._is_watched = False
        if self._calls:
            self._watch_later()
            if self._leader and len(self._members) > 1 and self._peers.is_behind(self._leader, "journal"):
                self._searching()

    def _searching(self) -> asyncio.Task[None]:
        if not self._search or self._search.done():
            self._search = spawn(self._ask_around())
        return self._search

    async def _ask_around(self) -> None:
        known = self._leader
        asks = [spawn(self._await_lead(node)) for node in self._members if node is not known]
        try:
            done, _ = await asyncio.wait(asks, timeout=_SEARCH_SECONDS, return_when=asyncio.FIRST_COMPLETED)
        finally:
            abandon(asks)
        if done:
            self._leader = done.pop().result()
            if known:
                self._peers.give_up(known, "journal", "no longer leads")

    async def _await_lead(self, node: Node) -> Node:
        while True:
            with suppress(Unavailable):
                if await self._leads(node):
                    return node
                if (stranger := await self._unknown_leader_of(node)) and await self._leads(stranger):
                    return stranger
            await asyncio.sleep(_RETRY_SECONDS)

    async def _leads(self, node: Node) -> bool:
        return await self._peers.call(node, "journal", "leads", b"") != NOT_LEADING

    async def _unknown_leader_of(self, node: Node) -> Node | None:
        """The leader may have been replaced or moved since this process read the cluster file."""
        leader: Node | None = _NODE.decode(await self._peers.call(node, "journal", "leader", b""))
        known = {each.address("journal") for each in (*self._members, self._leader) if each}
        return leader if leader and leader.address("journal") not in known else None


async def ask_status(peers: Peers, node: Node) -> Status:
    return msgpack.decode(await peers.call(node, "journal", "status", b""), type=Status)


async def recover(cluster: Cluster, peers: Peers, without: Collection[str], salvage: bool) -> None:
    """Allow a cold start that does not wait for the nodes `without`, and return once it has a leader.

    With `salvage` it takes the best journal even if the sound ones are a minority.
    """
    present = [node for node in cluster.members() if node.name not in without]
    absent = frozenset(node.zone for node in cluster.members() if node not in present)
    statuses = await asyncio.gather(*(ask_status(peers, node) for node in present))
    if salvage and len(stores := {status.store for status in statuses} - {""}) > 1:
        raise InvalidInput(
            f"the journals are of different stores, {' and '.join(sorted(stores))}: move the wrong ones away"
        )
    order = _encode(Order(absent, salvage))
    await asyncio.gather(*(peers.call(node, "journal", "allow", order) for node in present))
    deadline = monotonic() + _RECOVERY_SECONDS
    while not any(status.state == "leading" for status in statuses):
        reason = next((status.waiting_for for status in statuses if status.waiting_for), "a leader")
        if monotonic() > deadline:
            raise Unavailable(f"the refs are waiting for {reason}")
        await asyncio.sleep(2 * _RETRY_SECONDS)
        statuses = await asyncio.gather(*(ask_status(peers, node) for node in present))
        if any(status.state == "catching up" for status in statuses):
            deadline = monotonic() + _RECOVERY_SECONDS
