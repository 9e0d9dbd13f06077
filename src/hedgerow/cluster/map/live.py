"""The newest map that one process knows of, and its machines as nodes to call. All I/O is its `Source`'s."""

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, NoReturn, Protocol, TypeVar

from hedgerow.cluster.map.cluster_file import by_id
from hedgerow.cluster.map.record import Machine, Map
from hedgerow.cluster.settings.config import Cluster, Node, ports_from
from hedgerow.errors import Unavailable
from hedgerow.util.tasks import cancel_for_good

T = TypeVar("T")

FOLLOW_SECONDS = 1.0


class Source(Protocol):
    async def read(self, known: Map) -> Map:
        """The map as it was stored at some instant of this call. `known` saves reading its parts again."""

    async def swap(self, new: Map) -> bool:
        """Store it, if the stored one is the version before. After `Unavailable`, it may have been stored."""


class MemorySource:
    """For processes that have no journal."""

    def __init__(self, map: Map) -> None:
        self.map = map

    async def read(self, known: Map) -> Map:
        return self.map

    async def swap(self, new: Map) -> bool:
        if is_next := new.version == self.map.version + 1:
            self.map = new
        return is_next


class LiveMap:
    """A process's current map. Any thread may read it, and one event loop does all else."""

    def __init__(self, cluster: Cluster, me: Node, map: Map, source: Source) -> None:
        self.source = source
        self.on_change: list[Callable[[Map], None]] = []
        self._me = me
        self._entries = cluster.nodes
        self._changed = asyncio.Event()
        self._confirmed_term = 0
        self._adopt(map)

    @property
    def me(self) -> Node:
        return self._all.get(self._me.id, self._me)

    def node(self, id: str) -> Node:
        """The node with this id, which may be retired."""
        return self._all[id]

    def voters(self) -> list[Node]:
        return [self._all[id] for id in self.map.voters]

    def active(self) -> list[Node]:
        """The nodes that may be given work."""
        return self._active

    def derived(self, make: Callable[[Map], T]) -> Callable[[], T]:
        """A function that gives `make` of the current map, and calls it once for each."""
        made: tuple[Map, T] | None = None

        def current() -> T:
            nonlocal made
            map, last = self.map, made
            if last is None or last[0] is not map:
                last = made = map, make(map)
            return last[1]

        return current

    def offer(self, map: Map) -> None:
        """Take a stored map, if it is newer."""
        if map.follows(self.map):
            self._adopt(map)
            changed, self._changed = self._changed, asyncio.Event()
            changed.set()
            for listener in self.on_change:
                listener(map)

    async def newer(self, version: int) -> Map:
        """Wait for a map after this version. One with later voters is newer, whatever its version."""
        term = self.map.voters_term
        while self.map.age <= (term, version):
            await self._changed.wait()
        return self.map

    async def fresh(self) -> Map:
        """Read the map. The result has every change that was stored before this call."""
        self.offer(await self.source.read(self.map))
        return self.map

    async def at_least(self, version: int, voters_term: int | None = None) -> Map:
        """A map of this version or later, which another process has seen."""
        age = self.map.voters_term if voters_term is None else voters_term, version
        if self.map.age < age and (await self.fresh()).age < age:
            raise Unavailable(f"the journal does not have version {version} of the cluster's map")
        return self.map

    async def confirm(self, voters_term: int) -> None:
        """Prove that the journal has these voters, which a caller has seen. Call this before answering from memory,
        since this process may run a stale store."""
        if voters_term > self._confirmed_term:
            await self.at_least(0, voters_term)
            await self.fresh()  # Only a journal that has them answers now.
            self._confirmed_term = max(self._confirmed_term, voters_term)

    async def commit(self, new: Map) -> bool:
        """Store the next map. Returns False if another change came first. After `Unavailable`, it may have been
        stored."""
        if is_stored := await self.source.swap(new):
            self.offer(new)
        return is_stored

    async def change(self, make: Callable[[Map], Map]) -> Map:
        """`make` gives the next map, or the same for no change. It is called again if another change came first."""
        while True:
            new = make(old := await self.fresh())
            if new.version == old.version or await self.commit(new):
                return new

    async def follow(self) -> NoReturn:
        while True:
            with suppress(Unavailable):
                await self.fresh()
            await asyncio.sleep(FOLLOW_SECONDS)

    async def run_with(
        self, part: Callable[[], T | None], job: Callable[[T], Coroutine[Any, Any, object]]
    ) -> NoReturn:
        """Run a job for the `part` that the map gives this node, if any, and start it again if that changes."""
        while True:
            given = part()
            tasks: list[asyncio.Task[object]] = [asyncio.create_task(self._other_than(given, part))]
            tasks += [] if given is None else [asyncio.create_task(job(given))]
            try:
                for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                    task.result()
                await tasks[0]
            finally:
                cancel_for_good(tasks)
                await asyncio.wait(tasks)

    async def _other_than(self, given: T, part: Callable[[], T]) -> None:
        while part() == given:
            await self._changed.wait()

    def _adopt(self, map: Map) -> None:
        """Take a map. `self.map` is set last, so that another thread finds a node for each id in the map that it has
        read."""
        self._seeds = by_id(self._entries, map, self._me) | {self._me.id: self._me}
        self._all = {it.id: self._node(map, it) for it in map.machines}
        self.nodes = {it.id: self._all[it.id] for it in map.machines if it.state != "retired"}
        """By id, all but the retired."""
        self._active = [self._all[it.id] for it in map.machines if it.state == "active"]
        self.map = map

    def _node(self, map: Map, machine: Machine) -> Node:
        """The cluster file's addresses come first, so that machines which have all moved can find each other."""
        seed = self._seeds.get(machine.id)
        return Node(
            name=machine.name,
            host=seed.host if seed else machine.host,
            zone=machine.zone,
            data=seed.data if seed else "",
            ports=seed.ports if seed else ports_from(machine.port),
            cores=(seed or self._me).cores,
            storage=machine.storage,
            refs=machine.id in map.voters,
            retire=machine.state == "retiring",
            index=bool(map.index_shares(machine.id)),
            id=machine.id,
        )
