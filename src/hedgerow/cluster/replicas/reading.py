"""Finds an intact copy of an object, or proves that there is none."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import (
    GET,
    GET_MANY,
    INSPECT,
    Condition,
    Read,
)
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.stragglers import PATIENCE_SECONDS, Stragglers
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.gathering import READS_AT_ONCE, Wanted
from hedgerow.storage.hedging import Hedging, first_answer
from hedgerow.storage.objects import Absent, Bytes, Damaged, Lost, Span, extent, matches, passes
from hedgerow.util.tasks import map_limited, offload

HEDGE_SECONDS = 0.05
HEDGE_BYTES_PER_SECOND = 20 << 20
USUAL_OBJECT_BYTES = 2 << 20
READS_A_CALL = 1024
HEDGE_SECONDS_A_READ = 0.001
CALLS_AT_ONCE = 8
CACHED_READS_A_TURN = 32
AVOIDED_TIMES_THE_WAIT = 10
LONGEST_AVOIDED_SECONDS = 60


class Reader:
    def __init__(self, placement: Placement, me: Node, disk: Disk, peers: Peers) -> None:
        self._placement = placement
        self._me = me
        self._disk = disk
        self._peers = peers
        self._hedging = Hedging()
        self._stragglers = Stragglers(placement, peers)
        self._avoids_own_until = 0.0
        self._reports: dict[tuple[str, str], asyncio.Task[None]] = {}

    async def get(self, name: str, span: Span | None) -> Bytes:
        is_owner = self._me in self._placement.owners(name)
        if is_owner and (data := self._disk.objects.get_cached(name, span)) is not None:
            return data
        nodes = self._placement.nodes
        healthy = [node for node in nodes if not self._peers.is_suspect(node, "blobs")]
        if len(healthy) < len(nodes):
            try:
                return await self._search(name, span, healthy)
            except Lost:
                raise
            except Unavailable:
                pass
        return await self._search(name, span, nodes)

    async def get_many(self, wanted: Sequence[Wanted]) -> list[Bytes]:
        """Ask few machines, each for many. Whatever they do not give is then searched for singly."""
        nodes = self._nearest_first(self._placement.nodes)
        rank = {node: rank for rank, node in enumerate(self._peers.healthy_first(nodes, "blobs"))}
        shares: dict[Node, list[int]] = {}
        found: dict[int, Bytes] = {}
        for position, (name, span) in enumerate(wanted):
            owners = self._placement.owners(name)
            # Threads that make many short system calls spend most of their time handing the GIL round.
            # Whole objects are read once, and many to a log, so finding them together saves more.
            if (
                span
                and self._me in owners
                and (data := self._disk.objects.get_cached(name, span)) is not None
            ):
                found[position] = data
                if len(found) % CACHED_READS_A_TURN == 0:
                    await asyncio.sleep(0)
            else:
                shares.setdefault(min(owners, key=rank.__getitem__), []).append(position)

        async def singly(positions: list[int]) -> list[Bytes]:
            return await map_limited(lambda at: self.get(*wanted[at]), positions, READS_AT_ONCE)

        async def together(node: Node, positions: list[int]) -> Sequence[Bytes | None]:
            return await self.read_some_from(node, [wanted[at] for at in positions])

        async def gather(share: tuple[Node, list[int]]) -> None:
            node, left = share
            while left:
                asked = left[:READS_A_CALL]
                wait = HEDGE_SECONDS + USUAL_OBJECT_BYTES / HEDGE_BYTES_PER_SECOND
                attempts: list[Callable[[], Awaitable[Sequence[Bytes | None]]]]
                attempts = [partial(together, node, asked), partial(singly, asked)]
                answers = await self._hedging.first_answer(attempts, wait + len(asked) * HEDGE_SECONDS_A_READ)
                found.update((at, data) for at, data in zip(asked, answers, strict=False) if data is not None)
                left = left[len(answers) :]

        await map_limited(gather, shares.items(), CALLS_AT_ONCE)
        missed = [at for at in range(len(wanted)) if at not in found]
        found.update(zip(missed, await singly(missed), strict=True))
        return [found[at] for at in range(len(wanted))]

    async def read_some_from(self, node: Node, wanted: Sequence[Wanted]) -> list[bytes | None]:
        """One node's copies of the first few, at least one. None stands for any that it did not give intact."""
        reads = [Read(name, *extent(span)) for name, span in wanted]
        if node.name == self._me.name:
            with self._own_read():
                answers = await self._disk.objects.read_many(
                    [(it.name, it.offset, it.length) for it in reads]
                )
        else:
            answers = await GET_MANY.call(self._peers, node, reads)

        def check() -> list[bytes | None]:
            pairs = zip(wanted, answers, strict=False)
            return [data if data is not None and matches(*each, data) else None for each, data in pairs]

        return await offload(sum(len(data) for data in answers if data), check)

    async def read_from(self, node: Node, name: str, span: Span | None = None) -> Bytes:
        """Read one node's copy. `Absent` is that node's word alone."""
        layout = self._placement.layout
        try:
            if node.name == self._me.name:
                try:
                    with self._own_read():
                        return await self._disk.objects.get(name, span)
                except Absent:
                    raise self._disk.explain_miss(name, layout) from None
            data = await GET.call(self._peers, node, Read(name, *extent(span), layout))
            if not await passes(name, span, data):
                raise Damaged(f"the copy on {node.name} is damaged")
            return data
        except Damaged:
            if (node.name, name) not in self._reports:
                self._reports[node.name, name] = asyncio.create_task(self._report(node, name))
            raise

    @contextmanager
    def _own_read(self) -> Iterator[None]:
        """After one was given up on, others are asked first for a while. No link shows that this disk is behind."""
        clock = asyncio.get_running_loop().time
        began = clock()
        try:
            yield
        except asyncio.CancelledError:
            seconds = min(AVOIDED_TIMES_THE_WAIT * (clock() - began), LONGEST_AVOIDED_SECONDS)
            self._avoids_own_until = max(self._avoids_own_until, clock() + seconds)
            raise

    def _nearest_first(self, nodes: list[Node]) -> list[Node]:
        avoids_own = asyncio.get_running_loop().time() < self._avoids_own_until

        def distance(node: Node) -> tuple[bool, bool, float]:
            is_near = self._me.storage and node.zone == self._me.zone
            is_ailing = self._peers.is_behind(node, "blobs") or self._peers.is_suspect(node, None)
            return is_ailing or (avoids_own and node.name == self._me.name), not is_near, random.random()

        return sorted(nodes, key=distance)

    async def _search(self, name: str, span: Span | None, nodes: list[Node]) -> Bytes:
        reachable = {node.name for node in nodes}
        owners = self._nearest_first(
            [node for node in self._placement.owners(name) if node.name in reachable]
        )
        failures: dict[str, Unavailable] = {}
        unlimited: set[asyncio.Timeout] = set()

        def limit_if_likely_absent() -> None:
            """Most nodes would have a copy, so one that hangs need not be waited for."""
            if sum(isinstance(failure, Absent) for failure in failures.values()) >= self._placement.majority:
                while unlimited:
                    unlimited.pop().reschedule(asyncio.get_running_loop().time() + PATIENCE_SECONDS)

        async def attempt(node: Node) -> Bytes:
            try:
                async with asyncio.timeout(None) as limit:
                    unlimited.add(limit)
                    limit_if_likely_absent()
                    return await self.read_from(node, name, span)
            except TimeoutError:
                failures[node.name] = Unavailable(f"no answer in {PATIENCE_SECONDS} s")
            except Unavailable as error:
                failures[node.name] = error
            finally:
                unlimited.discard(limit)
            limit_if_likely_absent()
            raise failures[node.name]

        hedge_after = HEDGE_SECONDS + (span.length if span else USUAL_OBJECT_BYTES) / HEDGE_BYTES_PER_SECOND
        with suppress(Unavailable):
            return await self._hedging.first_answer((partial(attempt, node) for node in owners), hedge_after)

        # Copies move only towards their owners, so asking those last cannot miss one that is on its way.
        if others := [node for node in nodes if node not in owners]:
            for group in others, owners:
                with suppress(Unavailable):
                    return await first_answer((partial(attempt, node) for node in group), 0)
        vouching = {node for node, failure in failures.items() if isinstance(failure, Absent)}
        if len(self._placement.zones_within(vouching)) >= self._placement.majority:
            raise Absent(f"there is no object {name}")
        reasons = "; ".join(f"{node.name}: {failures[node.name]}" for node in owners)
        conditions = await self._conditions(name) if len(nodes) == len(self._placement.nodes) else None
        if not conditions or "good" in conditions:
            raise Unavailable(f"no intact copy of object {name} can be reached ({reasons})")
        if "damaged" in conditions:
            raise Damaged(f"every copy of object {name} is damaged ({reasons})")
        raise Lost(f"no node has a copy of object {name} left")

    async def _conditions(self, name: str) -> set[Condition] | None:
        """What the nodes find when they verify their copies. None unless every one answers, and is whole."""
        nodes, owners = self._placement.nodes, self._placement.owners(name)
        if any(self._peers.is_suspect(node, "blobs") for node in nodes):
            return None
        found: set[Condition] = set()
        for group in [node for node in nodes if node not in owners], owners:
            replies = (await self._stragglers.each(INSPECT, group, [name])).values()
            if sum(it.whole and it.layout == self._placement.layout for it in replies) < len(group):
                return None
            found.update(it.conditions[0] for it in replies)
        return found

    async def _report(self, node: Node, name: str) -> None:
        """Have the holder verify its copy, which puts a damaged one on its list to repair."""
        try:
            with suppress(Unavailable):
                await INSPECT.call(self._peers, node, [name])
        finally:
            del self._reports[node.name, name]
