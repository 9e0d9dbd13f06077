"""Calls to other nodes: whom to ask, and when to ask someone else.

A caller lists the nodes that could answer in the order that it prefers, and `healthy_first` moves those in trouble to
the end, by their `Score`. `first` then tries them in turn, and can race a slow one with the next.
Puts and questions to the index spread their load by measured times instead: see `Delay`.
"""

import asyncio
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from enum import IntEnum, auto
from functools import cached_property, partial
from pathlib import Path
from time import monotonic

from xxhash import xxh3_64_intdigest

from hedgerow.api.timeouts import AVOIDED_SECONDS
from hedgerow.cluster.calls.frames import Body, size_of
from hedgerow.cluster.calls.link import Declined, Link
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.live import LiveMap, MemorySource
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Cluster, Node, Role
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import Unavailable
from hedgerow.storage.hedging import first_answer
from hedgerow.storage.urgency import is_cold
from hedgerow.util.tasks import spawn

BULK_BYTES = 2 << 20
"""Larger requests have a connection of their own, so that the others do not wait behind them."""
_COLD_BULK_BYTES = 32 << 10
"""The fragments of audio are smaller, and come by the hundred."""
_BEHIND_SECONDS = 0.1


class Score(IntEnum):
    """How likely a call to a process is to be delayed. The lowest is the best."""

    WELL = auto()
    BEHIND = auto()
    """A new call would wait behind old ones."""
    BESIDE_A_SUSPECT = auto()
    """Another process of its machine is suspect, and machines mostly fail whole."""
    RECOVERING = auto()
    """It was suspect a moment ago, and its own connections may not be back yet."""
    AVOIDED = auto()
    SUSPECT = auto()


def ranked(key: str, nodes: Iterable[Node]) -> list[Node]:
    """Order nodes by rendezvous hashing: adding or removing one leaves the others' order as it was."""
    return sorted(nodes, key=lambda node: xxh3_64_intdigest(f"{node.name}\0{key}".encode()))


def candidates(nodes: Iterable[Node], job: str) -> list[Node]:
    """The order in which nodes take on a named job. Those without data have the quietest links, and come first."""
    return sorted(ranked(job, nodes), key=lambda node: (node.storage or node.index, node.refs))


class Chooser(ABC):
    """The choice among peers, apart from the connections, so that simulated networks use the same."""

    def __init__(self) -> None:
        self._avoided_until: dict[tuple[str, Role], float] = {}

    @abstractmethod
    async def call(self, node: Node, role: Role, method: str, body: Body) -> bytes: ...

    @abstractmethod
    def is_suspect(self, node: Node, role: Role | None) -> bool: ...

    def is_behind(self, node: Node, role: Role) -> bool:
        return False

    def is_recovering(self, node: Node, role: Role) -> bool:
        return False

    def now(self) -> float:
        return monotonic()

    def is_avoided(self, node: Node, role: Role) -> bool:
        return self.now() < self._avoided_until.get((node.id, role), 0)

    def avoid(self, node: Node, role: Role, seconds: float = AVOIDED_SECONDS) -> None:
        """Prefer others to a process that answers pings, but has failed a call. Its disk or its links may be down."""
        self._avoided_until[node.id, role] = self.now() + seconds

    def score(self, node: Node, role: Role) -> Score:
        """The worst that this process knows of another."""
        if self.is_suspect(node, role):
            return Score.SUSPECT
        if self.is_avoided(node, role):
            return Score.AVOIDED
        if role == "home":
            # A queue or a run works best with all its callers at one home, so they may not differ over mere hints.
            return Score.RECOVERING if self.is_recovering(node, role) else Score.WELL
        if self.is_suspect(node, None):
            return Score.BESIDE_A_SUSPECT
        # Calls to other roles wait on purpose, for a batch or for the log.
        return Score.BEHIND if role == "blobs" and self.is_behind(node, role) else Score.WELL

    def healthy_first(self, nodes: Iterable[Node], role: Role) -> list[Node]:
        """Order nodes by their scores. Equals keep their order, which is the caller's own preference."""
        return sorted(nodes, key=lambda node: self.score(node, role))

    async def first(
        self,
        candidates: Sequence[Node],
        role: Role,
        method: str,
        body: Body,
        hedge_after: float | None = None,
    ) -> bytes:
        """The first answer of the candidates, healthy ones first. With `hedge_after`, the next races a slow one."""
        nodes, failover = self.healthy_first(candidates, role), Failover(self, role)
        return await first_answer((partial(failover.call, node, method, body) for node in nodes), hedge_after)


class Peers(Chooser):
    """One process's connections to the cluster. Use it from one event loop."""

    ranked = staticmethod(ranked)

    def __init__(self, cluster: Cluster, me: Node) -> None:
        super().__init__()
        self._cluster, self._me = cluster, me
        secrets = Secrets(Path(cluster.secrets))
        self._secret = secrets.peer_secret
        self._tls = secrets.client_context() if cluster.tls else None
        self._links: dict[tuple[str, str, int, bool], Link] = {}
        self._once_suspect: defaultdict[str, frozenset[Link]] = defaultdict(frozenset)
        """By node. Other threads read them."""
        self.on_suspicion: list[Callable[[Node, Role], None]] = []
        """Each is called as soon as a process becomes suspect."""

    @cached_property
    def live(self) -> LiveMap:
        """Whom there is to call. Without `follow`, they are the nodes of the cluster file."""
        source = MemorySource(first_map(self._cluster))
        return LiveMap(self._cluster, self._me, source.map, source)

    def follow(self, live: LiveMap) -> None:
        """Hang up on each machine that this map retires, or gives another address, and on an index that ends."""
        self.live = live
        live.on_change.append(self._hang_up)

    def _hang_up(self, _: Map) -> None:
        for key in list(self._links):
            id, host, port = key[:3]
            is_there = (node := self.live.nodes.get(id)) and node.host == host and port in node.ports.values()
            if not (node and is_there and (node.index or port != node.ports["index"])):
                spawn((link := self._links.pop(key)).close())
                self._once_suspect[id] -= {link}

    async def call(self, node: Node, role: Role, method: str, body: Body) -> bytes:
        """Run a handler on a node. After `Unavailable`, it may or may not have run, or may yet run.

        Cancelling the call stops the handler only if it is among `serving.QUESTIONS`.
        """
        return await self._link(node, role, body).call(method, body)

    def start(self, node: Node, role: Role, method: str, body: Body) -> asyncio.Future[bytes]:
        """`call`, for a caller who would otherwise need a task. It may raise `Unavailable` at once."""
        return self._link(node, role, body).call(method, body)

    def tell(self, node: Node, role: Role, method: str, body: Body) -> None:
        """Give a node a hint, which may never arrive."""
        with suppress(Unavailable):
            self._link(node, role, body).tell(method, body)

    def give_up(self, node: Node, role: Role, reason: str) -> None:
        """Fail the calls that wait for a process, without waiting for it to miss a ping."""
        if link := self._links.get((node.id, node.host, node.ports[role], False)):
            link.give_up(reason)

    def is_suspect(self, node: Node, role: Role | None) -> bool:
        """Whether the process failed to answer, and has not been heard from since.

        With no role, whether any process of the node is suspect.
        """
        if role is None:
            return node.id in self._once_suspect and any(it.suspect for it in self._once_suspect[node.id])
        usual, bulk = (
            self._links.get((node.id, node.host, node.ports[role], False)),
            self._links.get((node.id, node.host, node.ports[role], True)),
        )
        return bool((usual and usual.suspect) or (bulk and bulk.suspect))

    def is_behind(self, node: Node, role: Role) -> bool:
        """Whether a new call would probably wait behind old ones."""
        link = self._links.get((node.id, node.host, node.ports[role], False))
        return link is not None and link.longest_wait() > _BEHIND_SECONDS

    def is_recovering(self, node: Node, role: Role) -> bool:
        link = self._links.get((node.id, node.host, node.ports[role], False))
        return link is not None and link.is_recovering

    async def close(self) -> None:
        links, self._links = self._links, {}
        await asyncio.gather(*(link.close() for link in links.values()))

    def _link(self, node: Node, role: Role, body: Body) -> Link:
        # The journal's batches must keep their order, so they share one connection whatever their size.
        is_bulk = size_of(body) > (_COLD_BULK_BYTES if is_cold() else BULK_BYTES) and role != "journal"
        key = node.id, node.host, node.ports[role], is_bulk
        link = self._links.get(key)
        if link is None:
            if role == "index" and not self.live.nodes.get(node.id, node).index:
                raise Unavailable(f"{node.name} holds no index")  # Its link would be suspect for ever.
            link = self._links[key] = Link(node, role, self._secret + node.id, self._tls)
            link.on_suspicion = partial(self._announce, link, node, role)
        return link

    def _announce(self, link: Link, node: Node, role: Role) -> None:
        for other in frozenset[Link]().union(*self._once_suspect.values()) - {link}:
            other.look_for()  # Those that were away are needed now.
        self._once_suspect[node.id] |= {link}
        for listener in self.on_suspicion:
            listener(node, role)


class Failover:
    """One call's tries at several nodes. Those that failed it are avoided only once another has answered.

    So trouble that all nodes have, or that is the call's own, moves no work.
    """

    def __init__(self, peers: Chooser, role: Role) -> None:
        self._peers = peers
        self._role = role
        self._failed: list[Node] = []

    async def call(self, node: Node, method: str, body: Body) -> bytes:
        try:
            answer = await self._peers.call(node, self._role, method, body)
        except Unavailable as error:
            # One that declines or is silent costs no wait, and shows by itself when it is back.
            if not isinstance(error, Declined) and not self._peers.is_suspect(node, self._role):
                self._failed.append(node)
            raise
        for failed in self._failed:
            self._peers.avoid(failed, self._role)
        return answer


# ------------------------------------------------------------------------------------------------------------
# How slow one process has lately found a peer. Both the choice of an index and that of an object's owners go by it.

HALF_LIFE_SECONDS = 2.0
"""Bad news fades, so that a peer that was slow is tried again."""
NEWS_WEIGHT = 0.3


@dataclass(slots=True)
class Delay:
    seconds: float = 0
    timed_at: float = 0
    calls: int = 0
    """How many calls are under way."""
    silent_since: float = 0

    def begin(self, now: float) -> None:
        if not self.calls:
            self.silent_since = now
        self.calls += 1

    def end(self, now: float, seconds: float, is_peak: bool = False) -> None:
        """With `is_peak`, a slower call than usual counts in full."""
        mean = (1 - NEWS_WEIGHT) * self.remembered(now) + NEWS_WEIGHT * seconds
        self.seconds = max(mean, seconds) if is_peak else mean
        self.timed_at = self.silent_since = now
        self.calls -= 1

    def remembered(self, now: float) -> float:
        return float(self.seconds * 0.5 ** (max(now - self.timed_at, 0) / HALF_LIFE_SECONDS))

    def expected(self, now: float) -> float:
        """How long a new call would take. A peer that has stopped ends no call, so its present silence counts too."""
        return max(self.remembered(now), now - self.silent_since if self.calls else 0)
