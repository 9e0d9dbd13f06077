"""Chooses faults from a seed, and keeps harm to disks and clocks to a minority of the nodes."""

import contextlib
import random
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from faults import injections, mix_ups
from faults.clusters import Cluster, IsolatedCluster, Stalled
from faults.scenarios import Plan

RESTART = "restart all"
RESTART_WITH_BAD_DISKS = "restart all, bad disks"
RESTART_WITHOUT_REFS = "restart all, no refs"
RESTARTS = (RESTART, RESTART_WITH_BAD_DISKS, RESTART_WITHOUT_REFS)
MAJORITY = "a majority fails"
WAKE = "wake while others are cut off"
# Damage to the journal's leader, and then a fault on another node before anything need have noticed it.
PAIRS = {
    "flip hot value, kill another": ("flip hot value", "kill"),
    "flip hot revision, kill another": ("flip hot revision", "kill"),
    "flip journal, fill another": ("flip journal", "full disk"),
}
HOLD_S = (3.2, 4.5)  # longer than the gap that is allowed, so that healing cannot hide a missed failover
SHORT_HOLD_S = (0.1, 1.5)
LONG_HOLD_S = (5.0, 20.0)
AWAKE_S = 8.0
LONGEST_WAKE_S = LONG_HOLD_S[1] + HOLD_S[1] + AWAKE_S


@dataclass
class Fault:
    kind: str
    node: int  # 0 for all of them
    aim: str = "any"
    start: float = 0.0
    lifted: float = 0.0


@dataclass
class Episode:
    """The faults between one moment when the cluster was whole and the next."""

    faults: list[Fault] = field(default_factory=list)
    start: float = field(default_factory=time.monotonic)
    end: float = 0.0
    name: str = ""  # of a set sequence of faults
    no_majority: tuple[float, float] = (0.0, 0.0)  # No merge is due in this span.


class Nemesis:
    def __init__(
        self, cluster: Cluster, plan: Plan, merges_go_on: Callable[[], bool], only: tuple[str, ...] = ()
    ) -> None:
        self._merges_go_on = merges_go_on
        self._cluster, self._plan, self._rng = cluster, plan, random.Random(f"nemesis/{plan.seed}")
        self._injections = injections.OUTAGES | injections.DAMAGE | mix_ups.MIX_UPS
        sequences = [*RESTARTS, MAJORITY]
        if isinstance(cluster, IsolatedCluster):
            lacking = injections.lacking_tools()
            self._injections |= {k: v for k, v in injections.NEED_ISOLATION.items() if k not in lacking}
            sequences.append(WAKE)
        sequences += [name for name, (_, second) in PAIRS.items() if second in self._injections]
        self._kinds = list(only or [*self._injections, "kill", "pause", *sequences])
        self._deck: list[str] = []
        self._fragile = self._rng.sample(cluster.nodes, cluster.minority)
        self.episodes: list[Episode] = []
        self.spoilt: set[str] = set()

    def run(self) -> None:
        for node in self._cluster.nodes:
            injections.save_disk(self._cluster.data(node))
        while self._plan.elapsed < self._plan.seconds - HOLD_S[1]:
            episode = Episode()
            self.episodes.append(episode)
            try:
                self._strike(episode)
                self._cluster.wait_until_whole()
            finally:
                episode.end = time.monotonic()
            for node in {fault.node for fault in episode.faults if fault.kind in ("old disk", "old journal")}:
                injections.save_disk(self._cluster.data(node))

    def _strike(self, episode: Episode) -> None:
        """Hits one node once; or as many as may fail, each several times over while it is still recovering."""
        rng = self._rng
        if not self._deck:
            self._deck = rng.sample(self._kinds, len(self._kinds))
        kind = self._deck.pop()
        if kind == WAKE and self._plan.elapsed + LONGEST_WAKE_S > self._plan.seconds:
            kind = "pause"  # The load would end first, and a gap between merges means nothing without it.
        if kind == WAKE:
            return self._wake_while_cut(episode)
        if kind == MAJORITY:
            return self._fail_majority(episode)
        if kind in PAIRS:
            return self._pair(episode, kind)
        alone = rng.random() < 0.5
        if kind in RESTARTS:
            self._restart_all(episode, kind)
            if not alone:
                time.sleep(rng.uniform(0, 4))
                self._batter(episode, [self._draw(node, 3) for node in self._fragile])
            return
        first = self._aim(kind)
        if alone:
            return self._inflict_alone(episode, first)
        rest = [node for node in self._cluster.nodes if node != first.node]
        others = [self._draw(node, 5) for node in rng.sample(rest, self._cluster.minority - 1)]
        self._batter(episode, [[first, *self._draw(first.node, 4)], *others])

    def _batter(self, episode: Episode, series: list[list[Fault]]) -> None:
        seeds = [self._rng.random() for _ in series]

        def follow(faults: list[Fault], seed: float) -> None:
            own = random.Random(seed)
            for fault in faults:
                if self._plan.running:
                    self._inflict(episode, fault, LONG_HOLD_S if own.random() < 0.06 else SHORT_HOLD_S, own)
                    time.sleep(own.uniform(0, 2))

        with ThreadPoolExecutor() as pool:
            list(pool.map(follow, series, seeds))

    def _draw(self, node: int, most: int) -> list[Fault]:
        kinds = [
            k
            for k in self._kinds
            if k in self._injections and (node in self._fragile or k not in injections.LASTING)
        ]
        return [Fault(self._rng.choice(kinds), node) for _ in range(self._rng.randint(2, most)) if kinds]

    def _aim(self, kind: str) -> Fault:
        if kind in injections.LASTING:
            return Fault(kind, self._rng.choice(self._fragile))
        aim, anyone = (
            self._rng.choice(("any", "leader", "leader")),
            self._rng.choice(self._cluster.nodes),
        )
        found = self._cluster.leader() if aim != "any" else None
        return Fault(kind, found, aim) if found else Fault(kind, anyone)

    @contextlib.contextmanager
    def _holding(self, episode: Episode, fault: Fault, rng: random.Random) -> Iterator[None]:
        fault.start = time.monotonic()
        episode.faults.append(fault)
        with self._injections[fault.kind](self._cluster, fault.node, rng):
            yield
        fault.lifted = time.monotonic()

    def _inflict(self, episode: Episode, fault: Fault, hold: tuple[float, float], rng: random.Random) -> None:
        with self._holding(episode, fault, rng):
            time.sleep(rng.uniform(*hold))

    def _inflict_alone(self, episode: Episode, fault: Fault) -> None:
        """It is held until a merge has landed, unless earlier damage may make it one failure too many."""
        damaged = {
            each.node for past in self.episodes for each in past.faults if each.kind in injections.LASTING
        }
        with self._holding(episode, fault, self._rng):
            until = time.monotonic() + self._rng.uniform(*HOLD_S)
            is_stalled = len(damaged | {fault.node}) <= self._cluster.minority and not self._merges_go_on()
            time.sleep(max(0.0, until - time.monotonic()))
        if is_stalled:
            raise Stalled(f"no merge landed for as long as {fault} was held")

    def _pair(self, episode: Episode, name: str) -> None:
        """A member that returns takes its copy of the refs from the leader."""
        rng, episode.name = self._rng, name
        first, second = PAIRS[name]
        node = rng.choice(self._fragile)
        other = rng.choice([other for other in self._cluster.nodes if other not in self._fragile])
        damage = Fault(first, node, "leader" if self._cluster.elect(node) else "any")
        if rng.random() < 0.5:
            self._inflict(episode, damage, SHORT_HOLD_S, rng)
            self._inflict(episode, Fault(second, other), HOLD_S, rng)
        else:  # The damage comes while the other is away, and goes on while it returns.
            with contextlib.ExitStack() as stack:
                with self._holding(episode, Fault(second, other), rng):
                    stack.enter_context(self._holding(episode, damage, rng))
                    time.sleep(rng.uniform(*SHORT_HOLD_S))
                time.sleep(rng.uniform(*HOLD_S))

    def _fail_majority(self, episode: Episode) -> None:
        rng, episode.name = self._rng, MAJORITY
        kinds = [
            kind for kind in ("kill", "pause", "cut from all", "cut from peers") if kind in self._injections
        ]
        with contextlib.ExitStack() as faults:
            for node in rng.sample(self._cluster.nodes, self._cluster.minority + 1):
                faults.enter_context(self._holding(episode, Fault(rng.choice(kinds), node), rng))
            time.sleep(rng.uniform(*rng.choice((SHORT_HOLD_S, HOLD_S))))

    def _wake_while_cut(self, episode: Episode) -> None:
        """A node falls far behind, and a majority needs it from the moment that it wakes."""
        rng, cluster, episode.name = self._rng, self._cluster, WAKE
        sleeper = self._aim("pause")
        with contextlib.ExitStack() as cuts:
            with self._holding(episode, sleeper, rng):
                time.sleep(rng.uniform(*LONG_HOLD_S))
                others = rng.sample([n for n in cluster.nodes if n != sleeper.node], cluster.minority)
                lost = time.monotonic()
                for node in others:
                    cut = Fault(rng.choice(("cut from all", "cut from peers")), node)
                    cuts.enter_context(self._holding(episode, cut, rng))
                time.sleep(rng.choice((0, rng.uniform(*HOLD_S))))
            episode.no_majority = (lost, time.monotonic())
            time.sleep(AWAKE_S)

    def _restart_all(self, episode: Episode, kind: str) -> None:
        cluster, fault = self._cluster, Fault(kind, 0, start=time.monotonic())
        episode.faults.append(fault)
        if kind == RESTART_WITH_BAD_DISKS:
            # Others fall behind first, so that a single good disk has the last writes.
            for node in self._rng.sample(sorted({*cluster.nodes} - {*self._fragile}), cluster.minority):
                cluster.send(node, signal.SIGSTOP)
            time.sleep(HOLD_S[0])
        for node in cluster.nodes:
            cluster.send(node, signal.SIGKILL)
        cluster.close()
        if kind == RESTART_WITH_BAD_DISKS:
            for node in self._fragile:
                spoil = self._rng.choice((injections.wipe, injections.put_back, injections.put_back_journal))
                spoil(cluster.data(node))
        if kind == RESTART_WITHOUT_REFS:
            with mix_ups.no_refs(cluster):
                time.sleep(HOLD_S[0])
        cluster.start_all()
        fault.lifted = time.monotonic()
