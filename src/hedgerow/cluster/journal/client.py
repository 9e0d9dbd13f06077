"""Calls to the journal's leader, whoever that is now."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import suppress
from functools import partial
from itertools import chain
from math import inf
from time import monotonic
from typing import TypeVar

from msgspec import Raw, msgpack

from hedgerow.api.timeouts import AVOIDED_SECONDS, ELECTION_SECONDS, JOURNAL_HEDGE_SECONDS
from hedgerow.cluster.calls.connectivity import Reach
from hedgerow.cluster.calls.frames import Body, waits
from hedgerow.cluster.calls.link import Declined
from hedgerow.cluster.calls.methods import Answer, Method, Request
from hedgerow.cluster.calls.peers import Failover, Peers, Score
from hedgerow.cluster.journal.consensus.election import Order, are_foreign
from hedgerow.cluster.journal.protocol import (
    ALLOW,
    COMMIT,
    GET,
    HEARS,
    HOLD_SECONDS,
    LEADER,
    LEADS,
    NOT_LEADING,
    SCAN,
    STATUS,
    VOTING,
    Decided,
    Lead,
    LeaderMethod,
    Status,
    Voting,
)
from hedgerow.cluster.journal.rounds import HURRY, OLDEST_SECONDS, Lists, Phase, Rounds
from hedgerow.cluster.journal.suspend_detector import SuspendDetector
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Cluster, Node, Role, majority
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.hedging import first_answer
from hedgerow.storage.refs import LEADER_TERM, Entry, Guard, Life
from hedgerow.util.tasks import abandon, spawn

_SEARCH_SECONDS = 5 * ELECTION_SECONDS
"""A call waits this long for a leader to be elected."""
_RETRY_SECONDS = 0.05
_WATCH_SECONDS = 0.05
"""How often waiting calls check on the leader. It is short, since a process that was idle during an election learns of
it only through a call that waits."""
_TENURE_SECONDS = ELECTION_SECONDS / 2
"""A leader that has committed has no successor for this long, unless it says so or its connections end."""
_LEAST_AVOIDED_SECONDS = 0.1
_NEWS_WEIGHT = 0.1
_ATTEMPTS = 3
_RECOVERY_SECONDS = 20
_LARGE_CORES = 16
"""Where zones have this many, the leader is spared what a follower can answer."""

_encode = msgpack.encode

T = TypeVar("T")
U = TypeVar("U")


class JournalRefs:
    def __init__(self, cluster: Cluster, peers: Peers, me: Node | None = None) -> None:
        self._peers = peers
        self._me = me
        self._followers = peers.live.derived(self._nearest_first)
        self._leader: Node | None = None
        self._search: asyncio.Task[None] | None = None
        self._missed_at = -inf
        """When a member last named a leader that does not answer this process."""
        self._calls = 0
        self._is_watched = False
        self.reach = Reach(peers, peers.live.voters)
        self.on_parting: Callable[[], None] = lambda: None
        """Called before any answer is taken from a journal that lacks what an earlier answer showed."""
        self.suspend_detector: SuspendDetector | None = None
        self._last_leader: Node | None = None
        self._lead: Lead | None = None
        self._proved_at = -inf
        """When the leader last answered a list of transactions or appends."""
        self._home_failed_at = inf
        """When the first call began that the leader's home has failed since its last answer."""
        self._doubts = 0
        """Says which follower to ask about the leader next."""
        self._phase = Phase()
        self.rounds, self.early_rounds = Rounds(self._phase, 0), Rounds(self._phase, 1)
        self._age_seconds = 0.0
        """How long requests have lately been under way when they commit."""
        self.hurries: Callable[[], bool] = bool
        """Whether work that cannot be done side by side is piling up behind this process's transactions."""
        self.calls_in_rounds = False
        """Whether calls wait for the leader's beat here. That saves messages where many requests are under way."""
        self._gets = self.lists(GET.name, self._get_all)
        self._quick_gets = self.lists(GET.name, self._get_all, self.early_rounds)
        """Reads with `LEADER_TERM` travel apart from the others, since that key allows a stale answer to its whole
        list.
        """
        self._commits = self.lists(COMMIT.name, self._commit_all)
        peers.on_suspicion.append(self._suspect)
        peers.live.on_change.append(self._doubt_if_outdated)

    @property
    def _members(self) -> list[Node]:
        return self._peers.live.voters()

    @property
    def leader(self) -> Node | None:
        """As far as this process knows."""
        return self._leader

    @property
    def is_cut_off(self) -> bool:
        """Whether others have a leader that this process cannot reach. Calls then wait for no election."""
        return not self._leader and monotonic() - self._missed_at < _SEARCH_SECONDS

    async def get(self, *keys: str) -> list[Entry | None]:
        # Keys that cannot be encoded fail here, before they have joined a list.
        return await (self._quick_gets if LEADER_TERM in keys else self._gets).add(keys, len(_encode(keys)))

    async def _get_all(self, reads: list[tuple[str, ...]]) -> list[list[Entry | None]]:
        wanted = tuple(dict.fromkeys(chain.from_iterable(reads)))
        found = dict(zip(wanted, await self.call(GET, wanted), strict=True)).__getitem__
        return [list(map(found, keys)) for keys in reads]

    async def scan(
        self, start: str, end: str, limit: int, most_bytes: float = inf
    ) -> list[tuple[str, Entry]]:
        pages = await self.call(SCAN, (start, end, limit, most_bytes))
        return list(chain.from_iterable(map(dict.items, pages)))

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        age = min(monotonic() - request.began, OLDEST_SECONDS) if (request := waits.get()) else 0
        self._age_seconds += _NEWS_WEIGHT * (age - self._age_seconds)
        return await self._commits.add(Raw(encoded := _encode((guards, changes))), len(encoded))

    async def _commit_all(self, transactions: list[Raw]) -> list[int | None]:
        """Send a list of transactions, once only: a second try would report a failed guard if the first had been
        applied."""
        return await self.decide(COMMIT, (HURRY if self.hurries() else self._age_seconds, transactions), 1)

    def lists(
        self, name: str, send: Callable[[list[T]], Awaitable[Iterable[U]]], rounds: Rounds | None = None
    ) -> Lists[T, U]:
        def when_due(start: Callable[[], object]) -> None:
            if self.calls_in_rounds:
                (rounds or self.rounds).join(start)
            else:
                asyncio.get_running_loop().call_soon(start)

        return Lists(send, when_due, lambda: ("journal", name, self._leader.name if self._leader else "none"))

    async def decide(
        self, method: LeaderMethod[Request, Decided], request: Request, attempts: int = _ATTEMPTS
    ) -> list[int | None]:
        verdicts, pace = await self.call(method, request, attempts)
        self._proved_at = monotonic()
        self._phase.hear(pace)
        return verdicts

    async def voting(self) -> Voting:
        return await self.call(VOTING, None)

    async def lives(self) -> list[Life | None]:
        async def ask(node: Node) -> Life | None:
            with suppress(Unavailable):
                return (await ask_status(self._peers, node)).life
            return None

        return await asyncio.gather(*map(ask, self._members))

    async def call(
        self, method: LeaderMethod[Request, Answer], request: Request, attempts: int = _ATTEMPTS
    ) -> Answer:
        """Call the leader, and find the next one if it has changed. An attempt that fails may have run."""
        body = _encode(request)
        self._begin_call()
        try:
            while True:
                leader = self._leader or await self._find()
                try:
                    call = partial(self._peers.call, leader, "journal", method.name)
                    if (answer := await self._send(leader, body, call)) != NOT_LEADING:
                        self.reach.prove()
                        return method.answer_in(answer)
                except Unavailable:
                    self._doubt(leader)
                    if not (attempts := attempts - 1):
                        raise
                else:
                    self._doubt(leader)
        finally:
            self._calls -= 1

    async def call_a_follower(
        self, method: LeaderMethod[Request, Answer], request: Request, is_newest: bool = False
    ) -> Answer:
        """Ask a follower for facts that never change. The leader is asked if the follower is slow or behind.

        Followers hear of a commit a batch later, so in a small cluster the leader is asked first for the newest.
        """
        followers = [node for node in self._followers() if node != self._leader]
        if not followers or (is_newest and len(self._followers()) == 1):
            return await self.call(method, request)

        async def ask() -> Answer:
            follower = self._peers.healthy_first(followers, "journal")[0]
            if (
                answer := await self._peers.call(follower, "journal", method.name, _encode(request))
            ) == NOT_LEADING:
                raise Unavailable(f"{follower.name} is behind")
            return method.answer_in(answer)

        return await first_answer([ask, partial(self.call, method, request)], JOURNAL_HEDGE_SECONDS)

    async def call_beside_leader(self, method: Method[Request, Answer], request: Request) -> Answer:
        """Call the home on the leader's node. If that fails, all callers try the other members' homes in the same
        order.

        A home that failed may yet do the work, unless it declined. So if a later one answers None, for nothing done,
        this raises the earlier failure.
        """
        body, failover = _encode(request), Failover(self._peers, "home")
        tried: list[Node] = []
        doubt: Unavailable | None = None
        self._begin_call()
        try:
            while True:
                tried.append(home := await self._home(tried))
                began = monotonic()
                try:
                    answer = method.answer_in(
                        await self._send(home, body, partial(failover.call, home, method.name))
                    )
                except Unavailable as error:
                    if not isinstance(error, Declined):
                        doubt = doubt or error
                        if home == self._leader:
                            self._home_failed_at = min(self._home_failed_at, began)
                    if set(tried).issuperset(self._members):
                        raise doubt or error from None
                else:
                    self._note_answer(tried)
                    if answer is None and doubt:
                        raise doubt
                    return answer
        finally:
            self._calls -= 1

    def _note_answer(self, tried: list[Node]) -> None:
        """The last of these homes has answered. The leader's is avoided only for as long as it has been failing.

        It may fail a few calls in an election. Their callers would then run a second queue against everyone else's.
        """
        if not (leader := self._leader):
            return
        if tried[-1] == leader:
            self._home_failed_at = inf
        elif leader in tried and self._peers.is_avoided(leader, "home"):
            seconds = min(max(monotonic() - self._home_failed_at, _LEAST_AVOIDED_SECONDS), AVOIDED_SECONDS)
            self._peers.avoid(leader, "home", seconds if self._home_failed_at < inf else 0)

    def _send(self, node: Node, body: bytes, call: Callable[[Body], Awaitable[bytes]]) -> Awaitable[bytes]:
        return self.suspend_detector.send(node, body, call) if self.suspend_detector else call(body)

    async def _home(self, tried: list[Node]) -> Node:
        leader, peers = self._leader or await self._find(), self._peers
        if leader not in tried and peers.score(leader, "home") < Score.AVOIDED:
            return leader
        untried = [node for node in (leader, *self._members) if node not in tried]
        return peers.healthy_first(untried or [leader], "home")[0]

    def _nearest_first(self, _: Map) -> list[Node]:
        """The members to ask in the leader's place. In a small cluster that is only this node's own."""
        live = self._peers.live
        zone = live.me.zone
        if (
            not self._me
            or sum(self._me.cores for it in live.active() if it.storage and it.zone == zone) < _LARGE_CORES
        ):
            return [node for node in self._members if self._me and node.id == self._me.id]
        return sorted(self._peers.ranked(self._me.name, self._members), key=lambda node: node.zone != zone)

    def _begin_call(self) -> None:
        self._calls += 1
        if not self._is_watched:
            self._watch_later()

    def _suspect(self, node: Node, role: Role) -> None:
        """Forget a leader that has become suspect. A commit is sent only once, so it must not be wasted on that."""
        if role == "journal" and node == self._leader:
            self._doubt(self._leader)

    def _doubt_if_outdated(self, map: Map) -> None:
        if self._leader and self._lead and self._lead.is_stale_beside(map):
            self._doubt(self._leader)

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
            # A call that failed with no wait at all would make the loops that retry it spin.
            seconds = _RETRY_SECONDS if self.is_cut_off else min(left, HOLD_SECONDS / 2)
            await asyncio.wait([self._searching()], timeout=seconds)
            if self.is_cut_off:
                raise Unavailable("this node cannot reach the leader of the refs")
        return self._leader

    def _watch_later(self) -> None:
        self._is_watched = True
        asyncio.get_running_loop().call_later(_WATCH_SECONDS, self._watch)

    def _watch(self) -> None:
        """While calls are slow, look for a new leader, since one that is paused or cut off refuses nothing.

        Calls are slow under load too, when a search by every process at every member would only add to that. So this
        first asks one follower at a time whether it still hears the leader. Followers miss their leader for some ticks
        before they elect another.
        """
        self._is_watched = False
        if not self._calls:
            return
        self._watch_later()
        leader, peers = self._leader, self._peers
        if not leader or monotonic() - self._proved_at < _TENURE_SECONDS:
            return
        if peers.is_behind(leader, "journal") or peers.is_behind(leader, "home"):
            others = [it for it in self._members if it != leader and not peers.is_suspect(it, "journal")]
            if others and (not self._search or self._search.done()):
                self._doubts += 1
                spawn(
                    self._search_unless_heard(
                        leader, peers.ranked(peers.live.me.name, others)[self._doubts % len(others)]
                    )
                )

    async def _search_unless_heard(self, leader: Node, follower: Node) -> None:
        with suppress(Unavailable):
            if await self._peers.call(follower, "journal", HEARS, b"") == leader.id.encode():
                return
        if self._leader is leader:
            self._searching()

    def _searching(self) -> asyncio.Task[None]:
        if not self._search or self._search.done():
            self._search = spawn(self._ask_around())
        return self._search

    async def _ask_around(self) -> None:
        known = self._leader
        live = self._peers.live
        ids = dict.fromkeys((*live.map.voters, *live.map.wanted_voters()))
        asks = [spawn(self._await_lead(node)) for node in map(live.node, ids) if node != known]
        if not asks:
            return await asyncio.sleep(_RETRY_SECONDS)
        try:
            wait = partial(asyncio.wait, asks, timeout=_SEARCH_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            done, _ = await wait()
            while not done and self.is_cut_off:
                done, _ = await wait()
        finally:
            abandon(asks)
        if not done:
            return None
        leader, lead = done.pop().result()
        if not lead.is_stale_beside(live.map):
            if lead.has_parted:
                self.on_parting()
            self._leader, self._lead, self._missed_at = leader, lead, -inf
            if known:
                self._peers.give_up(known, "journal", "no longer leads")
            former, self._last_leader = self._last_leader, leader
            if former and former != leader and (known or self._peers.is_behind(former, "home")):
                self._peers.give_up(former, "home", "is no longer beside the leader")

    async def _await_lead(self, node: Node) -> tuple[Node, Lead]:
        while True:
            with suppress(Unavailable):
                if lead := await self._lead_of(node):
                    return node, lead
                if (stranger := await self._unknown_leader_of(node)) and (
                    lead := await self._lead_of(stranger)
                ):
                    return stranger, lead
            await asyncio.sleep(_RETRY_SECONDS)

    async def _lead_of(self, node: Node) -> Lead | None:
        """What this node leads, or None unless that is this cluster's journal. A journal of another origin counts as
        ours only if most voters follow it."""
        if (
            answer := await self._peers.call(node, "journal", LEADS.name, _encode(self._lead))
        ) == NOT_LEADING:
            return None
        lead, map = LEADS.answer_in(answer), self._peers.live.map
        if are_foreign(lead.origin, map.origin):
            named = await LEADER.each(self._peers, self._members, None)
            if sum(leader == node for leader in named.values()) < majority(self._members):
                return None
        return None if lead.is_stale_beside(map) else lead

    async def _unknown_leader_of(self, node: Node) -> Node | None:
        """The leader that this member names, if our map lacks it. It may have been added or moved since."""
        leader = await LEADER.call(self._peers, node, None)
        if leader and self._peers.is_suspect(leader, "journal"):
            self._missed_at = monotonic()
        known = {
            each.address("journal") for each in (*self._members, self._leader) if each == leader and each
        }
        return leader if leader and leader.address("journal") not in known else None


async def ask_status(peers: Peers, node: Node) -> Status:
    return await STATUS.call(peers, node, None)


async def recover(cluster: Cluster, peers: Peers, without: Collection[str], salvage: bool) -> None:
    """Allow a cold start that does not wait for the nodes `without`, and return once it has a leader.

    With `salvage` it takes the best journal even if the sound ones are a minority.
    """
    present = [node for node in peers.live.voters() if node.name not in without]
    absent = frozenset(node.id for node in peers.live.nodes.values() if node.name in without)
    statuses = await asyncio.gather(*(ask_status(peers, node) for node in present))
    if salvage and len(stores := {status.store for status in statuses} - {""}) > 1:
        raise InvalidInput(
            f"the journals are of different stores, {' and '.join(sorted(stores))}: move the wrong ones away"
        )
    order = Order(absent, salvage, tuple(sorted(peers.live.map.voters)) if salvage else ())
    await asyncio.gather(*(ALLOW.call(peers, node, order) for node in present))
    deadline = monotonic() + _RECOVERY_SECONDS
    while not any(status.state == "leading" for status in statuses):
        reason = next((status.waiting_for for status in statuses if status.waiting_for), "a leader")
        if monotonic() > deadline:
            raise Unavailable(f"the refs are waiting for {reason}")
        await asyncio.sleep(2 * _RETRY_SECONDS)
        statuses = await asyncio.gather(*(ask_status(peers, node) for node in present))
        if any(status.state == "catching up" for status in statuses):
            deadline = monotonic() + _RECOVERY_SECONDS
