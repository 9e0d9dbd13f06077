"""What each client thread does: the benchmark's cycles, or everything that can collide."""

import itertools
import random
import time
from dataclasses import dataclass
from typing import Any

from faults.client import Client
from faults.enrichment import BED
from faults.record import Block, Kind, Reply, Request

ARENA_SECONDS = 12
GARDEN_SECONDS = 30
PRODUCERS = (("p", ("a",)), ("p", ("b",)), ("p", ("a", "b")), ("q", ("a",)))
BLOCK_SIZES = (1, 1, 2, 3, 1, 7, 1, 150)


@dataclass(frozen=True)
class Plan:
    run: str  # the prefix of every ref and op id
    start: float
    seconds: float
    seed: int
    rate: float  # cycles a second into the bulk trunk
    rows: int  # in each of those cycles
    processes: int

    @property
    def elapsed(self) -> float:
        return time.monotonic() - self.start

    @property
    def running(self) -> bool:
        return self.elapsed < self.seconds

    @property
    def arena(self) -> int:
        return int(self.elapsed // ARENA_SECONDS)

    @property
    def bulk_trunk(self) -> str:
        return f"{self.run}/bulk/main"

    @property
    def scattered_trunk(self) -> str:
        return f"{self.run}/scattered/main"


class Actor:
    """One thread's identity: its seed, and its supply of names and op ids."""

    def __init__(self, plan: Plan, client: Client, number: int) -> None:
        self.plan, self.client, self.number = plan, client, number
        self.rng = random.Random(f"{plan.seed}/{number}")
        self._serials = itertools.count()

    def unique(self) -> str:
        return f"{self.number}-{next(self._serials)}"

    def request(self, kind: Kind, ref: str, source: str | None = None, **fields: Any) -> Request:
        return Request(kind, ref, source, op_id=f"{self.plan.run}/{self.unique()}", **fields)

    def rest(self, seconds: float) -> None:
        time.sleep(max(0.0, min(seconds, self.plan.seconds - self.plan.elapsed)))


def cycle(actor: Actor, period: float) -> None:
    """Branches, imports or attaches, and merges into the one bulk trunk, once in each period."""
    plan, rng, send = actor.plan, actor.rng, actor.client.insist
    imported: list[Block] = []
    actor.rest(rng.random() * period)
    due = plan.elapsed
    for turn in itertools.count():
        if not plan.running:
            return
        due += period
        branch = f"{plan.run}/bulk/{actor.unique()}"
        send(actor.request("create", branch, plan.bulk_trunk))
        luck = rng.random()
        if imported and luck < 0.45:
            # Old blocks too, so that the index must answer from its files.
            old = ((rng.choice(imported), 1),)
            send(actor.request("attach", branch, blocks=old, producer="p", keys=(rng.choice("abcd"),)))
        elif imported and luck < 0.55:
            send(actor.request("import", branch, blocks=((rng.choice(imported), 1),)))
        else:
            imported.append(Block((actor.number * 2**14 + turn) * plan.rows, plan.rows))
            send(actor.request("import", branch, blocks=((imported[-1], 1),)))
        send(actor.request("merge", plan.bulk_trunk, branch))
        if rng.random() < 0.7:
            send(actor.request("delete", branch))
        actor.rest(due - plan.elapsed)


def watch(actor: Actor) -> None:
    """Reads the bulk trunk's head from one node alone, which may be cut off or just back from the past."""
    node = actor.number % actor.client.node_count
    while actor.plan.running:
        actor.client.once(Request("head", actor.plan.bulk_trunk), node)
        actor.rest(0.25)


def collect(actor: Actor) -> None:
    while actor.plan.running:
        actor.client.answers_within(Request("gc"), actor.plan.seconds - actor.plan.elapsed)
        actor.rest(actor.rng.uniform(3, 12))


def enrich(actor: Actor) -> None:
    """Plants rows and enriches them, on a trunk where others do the same."""
    plan, send = actor.plan, actor.client.insist
    while plan.running:
        trunk = f"{plan.run}/garden{int(plan.elapsed // GARDEN_SECONDS)}/main"
        send(actor.request("create", trunk))
        send(actor.request("import", trunk, blocks=((Block(actor.rng.randrange(100) * BED, BED), 1),)))
        actor.rest(actor.rng.random())
        send(Request("enrich", trunk))
        send(Request("read", trunk))


def refresh(actor: Actor) -> None:
    """Corrects an input of a chain of producers and runs the chain, on a trunk where others do the same."""
    plan, rng, send = actor.plan, actor.rng, actor.client.insist
    while plan.running:
        trunk, bed = f"{plan.run}/orchard{int(plan.elapsed // GARDEN_SECONDS)}/main", rng.randrange(4) * BED
        send(actor.request("create", trunk))
        send(actor.request("import", trunk, blocks=((Block(bed, BED), 1),)))
        blocks = ((Block(bed, rng.randint(1, BED)), rng.randint(1, 2)),)
        send(actor.request("attach", trunk, blocks=blocks, producer="p", keys=("a",), force=True))
        send(Request("read", trunk))
        send(Request("enrich", trunk))
        send(Request("read", trunk))
        actor.rest(2 * rng.random())


def read_around(actor: Actor) -> None:
    """Looks at what the contenders are making, or made long ago, through one node at a time."""
    plan, rng = actor.plan, actor.rng

    def ask(kind: Kind, ref: str, source: str | None = None) -> Reply:
        return actor.client.once(Request(kind, ref, source), rng.randrange(actor.client.node_count))

    while plan.running:
        space = f"{plan.run}/arena{rng.choice((plan.arena, rng.randint(0, plan.arena)))}"
        names = ask("list", f"{space}/").names
        if pins := [name for name in names if "/pin-" in name]:
            # The same few, so that each is read again, from other nodes.
            ask("study", rng.choice(pins[:3]))
            ask("diff", rng.choice(pins), rng.choice(pins))
        if trunks := [name for name in names if name.endswith(("/left", "/right"))]:
            trunk = rng.choice(trunks)
            ask("dry run", trunk, rng.choice(pins + trunks))
            ask(rng.choice(("ancestry", "ensure", "study", "listed head")), trunk)
        actor.rest(0.5)


class Contender:
    """Fights with others over the two trunks and the few samples of an arena. A new arena opens every so often."""

    def __init__(self, actor: Actor) -> None:
        self._actor, self._rng, self._client = actor, actor.rng, actor.client
        self._space = ""
        self._sent: list[Request] = []
        self._pins: list[str] = []
        self._commits: list[str] = []
        self._moves: list[str] = []
        self._blocks: list[Block] = []
        self._lives = itertools.count()

    def run(self) -> None:
        moves = {
            self._work_on_a_branch: 8,
            lambda: self._write(self._trunk()): 5,
            lambda: self._undo(self._trunk()): 3,
            self._merge_trunks: 1,
            self._race_a_delete: 1,
            self._pin: 2,
            self._read: 3,
            lambda: self._client.once(Request("head", self._trunk()), self._node()): 5,
            self._resubmit: 3,
        }
        while self._actor.plan.running:
            self._enter_arena()
            self._rng.choices(list(moves), list(moves.values()))[0]()
            self._actor.rest(0.1)

    def _enter_arena(self) -> None:
        arena = self._actor.plan.arena
        space = f"{self._actor.plan.run}/arena{arena}"
        if space != self._space:
            self._space, self._commits, self._moves, self._blocks = space, [], [], []
            self._send("create", f"{space}/left")
            self._send("create", f"{space}/right", f"{space}/left" if arena % 2 else None)

    def _send(self, kind: Kind, ref: str, source: str | None = None, **fields: Any) -> Reply:
        request = self._actor.request(kind, ref, source, **fields)
        reply = self._client.unreliably(request, self._rng)
        if reply.error != "InvalidInput":  # Its op id is free, so to send it again would be no replay.
            self._sent.append(request)
        if reply.id:
            self._commits.append(reply.id)
        if reply.parents:
            self._moves.append(reply.id)
        return reply

    def _trunk(self) -> str:
        return f"{self._space}/{self._rng.choice(('left', 'left', 'right'))}"

    def _node(self) -> int:
        return self._rng.randrange(self._client.node_count)

    def _source(self) -> str:
        """Mostly a trunk; else a commit id, perhaps of a branch that is gone."""
        return (
            self._rng.choice(self._commits[-8:])
            if self._commits and self._rng.random() < 0.25
            else self._trunk()
        )

    def _write(self, ref: str) -> None:
        rng = self._rng
        if self._blocks and rng.random() < 0.6:
            recent = sorted(set(self._blocks[-6:]))
            blocks = rng.sample(recent, rng.randint(1, min(3, len(recent))))
            producer, keys = rng.choice(PRODUCERS)
            replace = rng.random() < 0.4
            variants = tuple(
                (block, rng.randrange(4) if replace or rng.random() < 0.15 else 1) for block in blocks
            )
            self._send("attach", ref, blocks=variants, producer=producer, keys=keys, force=replace)
        else:
            front = int(self._actor.plan.elapsed % ARENA_SECONDS * 3)
            places = rng.sample(range(front, front + 8), rng.randint(1, 4))
            blocks = [Block(place * 1000, BLOCK_SIZES[place % len(BLOCK_SIZES)]) for place in places]
            variants = tuple((block, 2 if rng.random() < 0.02 else 1) for block in blocks)
            if not self._send("import", ref, blocks=variants).error:
                self._blocks += blocks

    def _undo(self, ref: str) -> None:
        """A revert may be of a commit that the branch never had, and that no ref holds any more."""
        rng, luck = self._rng, self._rng.random()
        if not self._blocks:
            return
        recent = sorted(set(self._blocks[-8:]))
        blocks = tuple(
            (b, rng.choice((1, 1, 2))) for b in rng.sample(recent, rng.randint(1, min(2, len(recent))))
        )
        if luck < 0.4:
            self._send("revert", ref, rng.choice(self._moves[-10:]))
        elif luck < 0.6:
            self._send("remove", ref, blocks=blocks)
        elif luck < 0.8:
            producer, keys = rng.choice(PRODUCERS)
            self._send("detach", ref, blocks=blocks, producer=producer, keys=keys)
        else:
            self._send("import", ref, blocks=blocks, force=True)

    def _merge(self, source: str, into: str) -> None:
        if self._send("merge", into, source).error == "Conflict" and self._rng.random() < 0.7:
            self._send("merge", into, source, prefer=self._rng.choice(("into", "source")))

    def _merge_trunks(self) -> None:
        self._merge(*self._rng.sample([f"{self._space}/left", f"{self._space}/right"], 2))

    def _work_on_a_branch(self) -> None:
        rng = self._rng
        branch = f"{self._space}/reused-{self._actor.number}#{next(self._lives)}"
        if self._send("create", branch, self._source()).error:
            return
        for _ in range(rng.choice((1, 1, 2, 3))):
            for _ in range(rng.randint(1, 2)):
                self._write(branch)
            if rng.random() < 0.15:
                self._undo(branch)
            if rng.random() < 0.15:
                self._merge(self._source(), branch)
            if rng.random() < 0.1:
                self._pin(branch)
            for _ in range(rng.choice((0, 1, 1, 1, 2))):
                self._merge(branch, self._trunk())
        if self._send("delete", branch).error:
            self._send("delete", branch, force=True)

    def _race_a_delete(self) -> None:
        """Writes to a branch while deleting it. One of the two must be refused."""
        branch = f"{self._space}/doomed-{self._actor.unique()}"
        if not self._send("create", branch, self._trunk()).error:
            self._client.race(
                self._actor.request("import", branch, blocks=((Block(0, 1), 1),)),
                self._actor.request("delete", branch),
            )

    def _pin(self, source: str | None = None) -> None:
        shared = self._rng.random() < 0.3
        name = f"{self._space}/pin-{int(self._actor.plan.elapsed // 3) if shared else self._actor.unique()}"
        if not self._send("pin", name, source or self._source()).error:
            self._pins.append(name)
            self._client.once(Request("read", name))

    def _read(self) -> None:
        ref = self._rng.choice(self._pins) if self._pins and self._rng.random() < 0.5 else self._trunk()
        self._client.once(Request("read", ref), self._node())

    def _resubmit(self) -> None:
        """Sends an old operation again, asks for its result, or gives its op id to a different request."""
        old, luck = self._rng.choice(self._sent), self._rng.random()
        if luck < 0.5:
            self._client.once(old, self._node())
        elif luck < 0.8:
            self._client.once(Request("result", old.ref, about=old.op_id or ""), self._node())
        else:
            stray = ((Block(10**6, 1), 1),)
            self._client.insist(Request("import", f"{old.space}/left", op_id=old.op_id, blocks=stray))
