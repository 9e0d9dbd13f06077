"""`hedgerow cluster add`, `retire` and `replace`. Each records a change in the map, which the cluster carries out."""

import asyncio
import itertools
import os
import re
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, nullcontext
from functools import partial
from pathlib import Path
from time import monotonic
from zlib import crc32

import msgspec
from msgspec.structs import replace

from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.local import Local
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Loss, Machine, Map, survives
from hedgerow.cluster.map.safety import Condition, objection
from hedgerow.cluster.node.operator import connected
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.replicas.repair import placing
from hedgerow.cluster.replicas.repair.placing import disk_of
from hedgerow.cluster.settings import config, setup
from hedgerow.cluster.settings.secrets import Secrets, write_private
from hedgerow.errors import InvalidInput, NotFound, Unavailable
from hedgerow.storage import locks
from hedgerow.util.tasks import retry

_POLL_SECONDS = 0.5
_PROGRESS_SECONDS = 3
_COUNT_SECONDS = 60
_PAUSES = [1.0] * 10
_UNFINISHED = "unfinished.json"


@asynccontextmanager
async def operating(folder: Path, say: Callable[[str], None], waits: bool) -> AsyncIterator["Machines"]:
    local = Local(folder.resolve())
    async with connected(local.cluster) as (peers, refs, supervisors):
        if not any(await supervisors.statuses(list(peers.live.nodes.values()))):
            raise Unavailable("no node of the cluster answers")
        own = local.own_nodes() if local.runs_here() else []
        running = [it for it in await supervisors.statuses(own) if it]
        if running and not any(local.is_running(it.name, it.pid) for it in running):
            raise InvalidInput(f"the nodes at the ports of {folder} were not started from it. Is it a copy?")
        await retry(peers.live.fresh, _PAUSES[:2], Unavailable)
        yield Machines(local, peers.live, refs, Survey(local.cluster, peers, supervisors), say, waits)


class Machines:
    def __init__(
        self,
        local: Local,
        live: LiveMap,
        refs: JournalRefs,
        survey: Survey,
        say: Callable[[str], None],
        waits: bool,
    ) -> None:
        self._local = local
        self._live = live
        self._refs = refs
        self._survey = survey
        self._say = say
        self._waits = waits

    async def add(self, hosts: Sequence[str], count: int = 0, zone: str | None = None) -> None:
        """The `hosts`, or else `count` nodes on this machine."""
        draw = partial(self._draw_local, count, zone) if count else partial(self._draw, hosts, zone)
        command = f"add {count} {zone} {sorted(hosts)}"
        with self._alone(command) if count else nullcontext(), self._unfinished(command, draw) as noted:
            # One of an interrupted run's hosts may have been retired since.
            new = noted + (
                self._draw(rest, zone) if (rest := sorted({*hosts} - {it.host for it in noted})) else []
            )

            def invite(map: Map) -> Map:
                lacking = [it for it in new if not map.machine(it.id)]
                return changes.invited(map, lacking) if lacking else map

            if (invited := invite(before := self._live.map)) is not before:
                joining = [it.id for it in invited.machines if it.state == "joining" and not it.succeeds]
                await self._require_safe(before, changes.admitted(invited, joining), joining if count else [])
            await self._record(invite, new)
            await self._finish(new)

    async def retire(self, names: Sequence[str], may_lower_f: bool) -> None:
        map = self._live.map
        if unknown := set(names) - {it.name for it in map.machines}:
            raise self._unknown(min(unknown))
        ids = [it.id for it in map.machines if it.name in names and it.state != "retired"]
        answers = await asyncio.gather(*(self._survey.is_up(self._live.node(id)) for id in ids))
        silent = [id for id, is_up in zip(ids, answers, strict=True) if not is_up]
        after = changes.dismissed(map, ids, silent, may_lower_f=True)
        if any(it.state == "retiring" and it.id in ids and it not in map.machines for it in after.machines):
            await self._require_safe(map, after)
        await self._record(lambda map: changes.dismissed(map, ids, silent, may_lower_f=may_lower_f))
        for it in map.machines:
            if it.id in ids and it.state == "joining" and it.succeeds:
                self._say(
                    f"The replacement of {it.name} is cancelled. To retire {it.name} itself, run this again."
                )
        await self._finish()

    async def accept_loss(self, confirm: Callable[[str], object]) -> None:
        """End a move that holds on to objects which only its leavers could complete. `confirm` may raise."""
        accepted = None
        while True:
            map, count, loss = await self._counted_loss()
            if accepted != (count, loss):
                names = ", ".join(it.name for it in map.machines if it.state == "retiring")
                question = f"{count:,} or more objects will be lost for good with {names}."
                await asyncio.to_thread(confirm, question)
                accepted = count, loss
            if await self._live.commit(changes.forfeited(map, loss)):
                break
        await self._finish()
        self._say("Run `hedgerow check` to see what is missing.")

    async def _counted_loss(self) -> tuple[Map, int, Loss]:
        """A count holds for one version of the map. After any change there is none until a mover has counted again."""
        deadline = monotonic() + _COUNT_SECONDS
        while len((map := await self._live.fresh()).layouts) > 1 and placing.is_due(map):
            count, loss = await self._survey.stranded(map)
            if count:
                return map, count, loss
            if monotonic() > deadline:
                progress = await self._survey.progress(self._refs)
                raise Unavailable(
                    f"the move has not counted any loss yet, so nothing was given up. {progress}"
                )
            await asyncio.sleep(_POLL_SECONDS)
        raise InvalidInput("no move is waiting for that. `hedgerow status` says so when one is")

    async def replace(self, name: str, host: str | None) -> None:
        if (old := self._live.map.named(name)) is None:
            raise self._unknown(name)
        is_up, draw = await self._survey.is_up(self._live.node(old.id)), lambda: [self._successor(old, host)]
        has_died = not is_up and old.succeeds not in self._live.nodes
        with self._unfinished(f"replace {name} {host}", draw, dead=[old.id] * has_died) as [new]:

            def put(map: Map) -> Map:
                return map if map.machine(new.id) else changes.succeeded(map, old.id, new)

            if not self._live.map.machine(new.id):
                if is_up:
                    raise InvalidInput(
                        f"{name} is running. Stop it first, or add a machine and retire this one"
                    )
                await self._require_safe(map := self._live.map, changes.admitted(put(map), [new.id]))
            await self._record(put, [new])
            await self._finish([new])

    def _draw(self, hosts: Sequence[str], zone: str | None) -> list[Machine]:
        """A host is never added twice. One whose name has passed to a successor gets another."""
        assert self._local.cluster.unlisted
        port, known, new = self._local.cluster.unlisted.ports["front"], list[Machine](), list[Machine]()
        were_dealt = all(re.fullmatch(r"zone\d+", it) for it in self._live.map.zones().values())
        if zone is None and self._live.map.zones_are_declared and not were_dealt:
            raise InvalidInput(
                "the cluster has zones of your own naming: give the new machines one with --zone"
            )
        map, names = self._live.map, self._unused_names()
        for host in dict.fromkeys(hosts):
            config.require_host(self._local.cluster, host)
            there = [it for it in map.machines if it.stays and it.host == host]
            if same := [it for it in there if it.name == host or it.port == port]:
                known += same
            else:
                is_taken = (it := map.named(host)) and it.host != host
                new.append(_new(next(names) if is_taken else host, host, port))
        return known + self._zoned(new, zone)

    def _draw_local(self, count: int, zone: str | None) -> list[Machine]:
        if not self._local.runs_here():
            raise InvalidInput(
                "--nodes is for a cluster that `cluster up` started. Name the new hosts instead"
            )
        names, host = self._unused_names(), self._local.host()
        return self._zoned(
            [_new(next(names), host, port) for port in setup.reserve(self._local.folder, count)], zone
        )

    def _unused_names(self) -> Iterator[str]:
        used = {it.name for it in self._live.map.machines}
        return (name for number in itertools.count(1) if (name := f"node{number}") not in used)

    def _zoned(self, new: list[Machine], zone: str | None) -> list[Machine]:
        """By default, each goes to the smallest zone."""
        map = self._live.map
        if zone is not None:
            config.require_name(zone)
        if not map.zones_are_declared:
            if zone:
                raise InvalidInput("each machine of this cluster is a zone of its own, so leave out --zone")
            return new
        sizes = Counter(it.zone for it in map.machines if it.storage and it.stays)
        for position, machine in enumerate(new):
            new[position] = replace(machine, zone=zone or min(sizes, key=sizes.__getitem__))
            sizes[new[position].zone] += 1
        return new

    def _successor(self, old: Machine, host: str | None) -> Machine:
        """`old` itself, if it is a successor whose move has not ended."""
        node = self._live.node(old.id)
        config.require_host(self._local.cluster, host := host or node.host)
        return (
            old
            if old.succeeds in self._live.nodes and host == node.host
            else _new(old.name, host, node.ports["front"])
        )

    @contextmanager
    def _alone(self, command: str) -> Iterator[None]:
        """A second run would take the first one's machines for its own, and report them as added."""
        descriptor, own = os.open(self._local.folder, os.O_RDONLY), locks.Range(crc32(command.encode()))
        try:
            with setup.locked(self._local.folder):
                if locks.held_lock(descriptor, own):
                    raise InvalidInput(
                        "the same command is still running. To add more nodes, wait until it ends"
                    )
                locks.try_lock(descriptor, own, shared=True)
            yield
        finally:
            os.close(descriptor)

    @contextmanager
    def _unfinished(
        self, command: str, draw: Callable[[], list[Machine]], dead: Collection[str] = ()
    ) -> Iterator[list[Machine]]:
        """A command's new machines. They are noted until it returns, so that a second run adds no others."""
        path = self._local.folder / _UNFINISHED

        def note(machines: Callable[[], list[Machine]] | None) -> list[Machine]:
            with setup.locked(path.parent):
                text = path.read_bytes() if path.exists() else b"{}"
                noted = msgspec.json.decode(text, type=dict[str, list[Machine]])
                found = noted.pop(command, [])
                if machines:
                    left = {it.id for it in self._live.map.machines if not it.stays or it.id in dead}
                    if found := [it for it in found if it.id not in left]:
                        self._say(f"Resuming an earlier run, with {', '.join(it.name for it in found)}.")
                    found = noted[command] = found or machines()
                write_private(path, msgspec.json.encode(noted)) if noted else path.unlink(missing_ok=True)
                return found

        try:
            yield note(draw)
        except InvalidInput:
            note(None)
            raise
        note(None)

    async def _require_safe(self, before: Map, after: Map, local: Collection[str] = ()) -> None:
        """It looks more than once, since a node may be in the middle of an election.

        Newcomers need not run yet. The `local` ones will have their data in the operator's folder.
        """

        async def look() -> None:
            found = await self._survey.conditions()
            conditions = {
                it.id: found[it.id] for it in before.machines if it.id in found and it.state != "joining"
            }
            for it in found.values():
                if it.room and it.room.disk == disk_of(self._local.folder):
                    conditions |= dict.fromkeys(
                        local, Condition(True, True, it.room._replace(stored_bytes=0))
                    )
            if reason := objection(before, after, conditions):
                raise InvalidInput(reason)

        await retry(look, _PAUSES[:2], InvalidInput)

    async def _record(self, change: Callable[[Map], Map], new: Sequence[Machine] = ()) -> None:
        Secrets(self._local.cluster.secrets).certify(it.host for it in new)
        map = await retry(partial(self._live.change, change), _PAUSES, Unavailable)
        await asyncio.to_thread(self._local.follow, map)
        nodes = [node for node in self._local.cluster.nodes if any(it.id == node.id for it in new)]
        here = [node for node in nodes if node in self._local.own_nodes()] if self._local.runs_here() else []
        for node in nodes:
            if node not in here and not await self._survey.is_up(node):
                self._say(
                    f"Copy {self._local.folder} to {node.host}, keeping its permissions, and run there:"
                )
                self._say(f"  hedgerow node {self._local.file} {node.name}")
        await asyncio.to_thread(self._local.start_new, here, self._say)

    async def _finish(self, new: Sequence[Machine] = ()) -> None:
        if not self._waits:
            return self._say("The change is recorded. `hedgerow status` shows its progress.")
        said, due, ids = "", 0.0, {it.id for it in new}
        while len(self._live.map.layouts) > 1 or any(
            it.state == "joining" and it.id in ids for it in self._live.map.machines
        ):
            self._local.require_running()
            try:
                await self._live.fresh()
                progress = await self._survey.progress(self._refs) if monotonic() >= due else said
            except Unavailable as error:
                progress = f"Waiting for the cluster: {error}."
            if monotonic() >= due:
                due = monotonic() + _PROGRESS_SECONDS
            if progress and progress != said:
                self._say(said := progress)
            await asyncio.sleep(_POLL_SECONDS)
        await asyncio.to_thread(self._local.follow, self._live.map)
        await asyncio.to_thread(self._local.await_started)
        self._say(f"Done. {survives(self._live.map, bool(self._local.cluster.s3))}")

    def _unknown(self, name: str) -> NotFound:
        names = ", ".join(it.name for it in self._live.nodes.values())
        return NotFound(f"no node is named {name!r}; there are {names}")


def _new(name: str, host: str, port: int) -> Machine:
    return Machine(f"{name}+{os.urandom(4).hex()}", name, host, port, "")
