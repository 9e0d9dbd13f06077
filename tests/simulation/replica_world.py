"""Storage nodes on simulated time and a simulated network. Their code and their folders are real."""

import asyncio
import os
import random
import shutil
import sqlite3
import tempfile
import time
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from unittest.mock import patch
from zlib import crc32

from world import SimulatedLoop, in_this_thread

from hedgerow.cluster.calls.peers import Chooser
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.cluster_file import first_map, machine_of
from hedgerow.cluster.map.live import LiveMap, MemorySource
from hedgerow.cluster.replicas import blob_handlers, handlers, keep, open_objects, placement, rounds, writing
from hedgerow.cluster.replicas import names as entries
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.repair import keeper
from hedgerow.cluster.replicas.repair.catalog import Catalog, CopiesLost
from hedgerow.cluster.settings.config import Cluster, Node, ports_from
from hedgerow.errors import Unavailable
from hedgerow.storage.coding import pieces
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.object_logs import writes
from hedgerow.storage.object_logs.objects import LoggedObjects, keys_in
from hedgerow.storage.objects import Absent

GIVE_UP_SECONDS = 1.2
"""As long as a link waits for a peer that is silent."""
SMALL_PIECES = [(pieces, "BYTES_A_PIECE", 64), (entries, "BYTES_A_PIECE", 64), (entries, "_UNIT_BYTES", 64)]
"""With these settings, objects of a few hundred bytes are coded."""


def joined(body):
    return b"".join(body) if isinstance(body, list) else bytes(body)


class Machine:
    def __init__(self, world, node):
        self.world, self.node, self.disk = world, node, Disk(node)
        self.folder = Path(node.data)
        self.handlers = None
        self.paused_until = self.cut_until = self.busy_until = 0.0
        self.puts_wait_until = 0.0
        self.bytes_a_second = 1e9
        """Of its incoming link."""
        self.capacity_bytes = None
        """For objects, without the reserve. By default it has no end."""
        self.received = {}
        """For each method, the bytes of its requests and of the answers to its own."""
        self._tasks = set()

    def start(self):
        """Each of its three processes learns of a new map in its own time."""
        blobs, front, keeping = processes = [Peers(self.world, self) for _ in range(3)]
        self.handlers = blob_handlers(blobs)
        self.objects = open_objects(self.world.cluster, self.node, front)
        self.spawn(self.world.keep(self, keeping))
        for peers, mean_seconds in zip(processes, (self.world.map_lag, self.world.map_lag, 0.5), strict=True):
            self.spawn(self._follow(peers.live, mean_seconds))

    async def _follow(self, live, mean_seconds):
        while True:
            await asyncio.sleep(self.world.random.uniform(0, 2 * mean_seconds))
            with suppress(Unavailable):
                await live.fresh()

    def spawn(self, work):
        self._tasks.add(task := asyncio.ensure_future(work))
        task.add_done_callback(self._end)
        return task

    def _end(self, task):
        self._tasks.discard(task)
        if not task.cancelled() and not isinstance(task.exception(), Unavailable | OSError | None):
            self.world.bugs.append(task.exception())

    async def crash(self):
        self.handlers = None
        for task in list(self._tasks):
            task.cancel()
        await asyncio.sleep(0.01)

    def is_whole(self):
        return self.disk.is_whole()

    def held(self):
        objects = self.disk.objects
        return {name for epoch in objects.list_epochs() for name in objects.list_names(epoch)}

    def held_keys(self):
        objects = self.disk.objects
        return {key for epoch in objects.list_epochs() for key in keys_in(objects.list_kept(epoch))}

    def stored_bytes(self):
        objects = self.disk.objects
        return sum(int(objects.list_kept(epoch)["length"].sum()) for epoch in objects.list_epochs())

    def save_disk(self):
        shutil.rmtree(old := self.folder.with_suffix(".old"), ignore_errors=True)
        if self.folder.exists():
            shutil.copytree(self.folder, old)

    def lose_disk(self, to_old):
        shutil.rmtree(self.folder, ignore_errors=True)
        if to_old and (old := self.folder.with_suffix(".old")).exists():
            shutil.copytree(old, self.folder)
        self.disk = Disk(self.node)

    async def receive(self, method, size_bytes):
        loop = self.world.loop
        self.received[method] = self.received.get(method, 0) + size_bytes
        self.busy_until = max(self.busy_until, loop.now) + size_bytes / self.bytes_a_second
        await asyncio.sleep(max(self.busy_until, self.paused_until) - loop.now)


class Journal:
    """The stored map, as one machine reaches it."""

    def __init__(self, world, machine):
        self._world, self._machine = world, machine

    async def read(self, known):
        return await self.call(self._world.stored.read, known)

    async def swap(self, new):
        return await self.call(self._world.stored.swap, new)

    async def call(self, method, *arguments):
        await self._travel()
        before, answer = self._world.map, method(*arguments)
        answer = await answer if asyncio.iscoroutine(answer) else answer
        if self._world.map is not before:
            self._world.watch()
        await self._travel()
        return answer

    async def _travel(self):
        await asyncio.sleep(max(0.002, self._machine.paused_until - self._world.loop.now))
        if self._machine.cut_until > self._world.loop.now:
            await asyncio.sleep(GIVE_UP_SECONDS)
            raise Unavailable("the journal does not answer")


class Peers(Chooser):
    """A process's view of the network. A call that it gives up on may still run, much later."""

    def __init__(self, world, machine):
        super().__init__()
        self._world, self._machine = world, machine
        self._suspect_until = {}
        self.live = LiveMap(world.cluster, machine.node, world.map, Journal(world, machine))

    async def call(self, node, role, method, body):
        return await self.start(node, role, method, body)

    def start(self, node, role, method, body):
        reply = self._world.loop.create_future()
        self._world.spawn(self._carry(self._world.machine(node.id), method, joined(body), reply))
        return reply

    def is_suspect(self, node, role):
        return self._suspect_until.get(node.id, 0) > self._world.loop.now

    def now(self):
        return self._world.loop.now

    async def _carry(self, target, method, body, reply):
        world, loop = self._world, self._world.loop

        def fail(error):
            if not reply.done():
                reply.set_exception(error)
                reply.exception()

        def give_up():
            until = max(target.paused_until, target.cut_until, self._machine.cut_until)
            self._suspect_until[target.node.name] = until
            fail(Unavailable("it does not answer"))

        async def travel(to, size_bytes):
            is_slow = world.random.random() < 3 * world.loss
            await asyncio.sleep(world.random.expovariate(1.5 if is_slow else 1000))
            is_cut = max(target.cut_until, self._machine.cut_until) > loop.now
            if is_cut or world.random.random() < world.loss:
                loop.call_later(GIVE_UP_SECONDS, give_up)
                return False
            if target.paused_until > loop.now + GIVE_UP_SECONDS:
                loop.call_later(GIVE_UP_SECONDS, give_up)
            await to.receive(method, size_bytes)
            return True

        if not await travel(target, len(body)):
            return
        if method == "put" and target.puts_wait_until > loop.now:
            await asyncio.sleep(target.puts_wait_until - loop.now)
        if target.handlers is None:
            return fail(Unavailable("it refused the connection"))
        await asyncio.wait([handling := target.spawn(target.handlers[method](body))])
        if handling.cancelled():
            return fail(Unavailable("it closed the connection"))
        error = handling.exception()
        if await travel(self._machine, 0 if error else len(joined(handling.result()))):
            if error:
                fail(error if isinstance(error, Absent) else Unavailable(str(error)))
            elif not reply.done():
                reply.set_result(joined(handling.result()))


class World:
    """A machine's zone is the first letter of its name."""

    def __init__(self, seed, names, folder, is_coded):
        self.random = random.Random(seed)
        self.loop = SimulatedLoop()
        self.folder, self.machines, self.patches = folder, {}, ExitStack()
        for name in names.split():
            self.make_machine(name)
        first = first_map(self.cluster)
        self.stored = MemorySource(changes.coded_from_the_start(first) if is_coded else first)
        self.placement = Placement(
            self.map, LiveMap(self.cluster, self.cluster.nodes[0], self.map, self.stored)
        )
        """Under the first map."""
        self.map_lag = 1.0
        """About how many seconds a process that is not a keeper takes to learn of a new map by itself."""
        self.loss = 0.0
        """The share of messages that are lost. Three times as many are slow."""
        self.inline = set()
        """The names of packs that are still inline in the refs."""
        self.published = {}
        """By name, the objects that the refs name."""
        self.bugs = []
        self.watch = lambda: None
        """It is called right after each step by which the system could uncover an object."""
        self._tasks = set()

    @property
    def map(self):
        return self.stored.map

    def patch(self, target, name, value):
        self.patches.enter_context(patch.object(target, name, value))

    def machine(self, id):
        """One that a command has just recorded is there, and switched off."""
        return self.machines.get(id) or self.make_machine(id)

    def keep(self, machine, peers):
        return keep(peers, self.is_unpublished, self.is_garbage, self.roll)

    async def is_unpublished(self, name):
        return name in self.inline or await self.is_garbage(name)

    async def is_garbage(self, name):
        return False

    async def roll(self):
        for name in list(self.published):
            yield name

    def stranded(self):
        return max(it.disk.progress().stranded for it in self.machines.values() if it.handlers)

    def accept_loss(self):
        reports = (it.disk.progress() for it in self.machines.values() if it.handlers)
        self.change(changes.forfeited, next(it.loss for it in reports if it.stranded))

    def room(self, objects):
        machine = self.machines.get(objects.path.parent.name)
        if machine and machine.capacity_bytes:
            return machine.capacity_bytes - machine.stored_bytes()
        return 1 << 40

    def make_machine(self, name):
        node = Node(name, name.partition("+")[0], name[0], str(self.folder / name), ports_from(7000), 1)
        self.machines[name] = Machine(self, node)
        self.cluster = Cluster([it.node for it in self.machines.values()], "", False, zones_are_declared=True)
        return self.machines[name]

    def change(self, step, *arguments, **named):
        """The voters and the index follow at once."""
        new = step(self.map, *arguments, **named)
        self.stored.map = changes.with_index(changes.with_voters(new, new.wanted_voters()), [])

    async def add(self, names):
        new = [self.make_machine(name) for name in names.split()]
        self.change(changes.invited, [machine_of(it.node) for it in new])
        for machine in new:
            machine.start()
        await self.until(lambda: all(machine.is_whole() for machine in new))
        self.change(changes.admitted, names.split())

    def retire(self, names):
        self.change(changes.reshaped, retire=names.split(), may_lower_f=True)

    def replace(self, old, new):
        self.change(changes.replaced, old, machine_of(self.make_machine(new).node))
        self.machines[new].start()

    async def succeed(self, old, new):
        """`replace` in the steps that the command and the steward take."""
        self.change(changes.succeeded, old, machine_of((machine := self.make_machine(new)).node))
        machine.start()
        await self.until(machine.is_whole)
        self.change(changes.admitted, [new])

    @contextmanager
    def watching(self, context):
        with context:
            self.watch()
            yield

    def has_moved(self):
        return len(self.map.layouts) == 1

    def spawn(self, work):
        self._tasks.add(task := asyncio.ensure_future(work))
        task.add_done_callback(self._tasks.discard)

    async def until(self, check, seconds=120):
        end = self.loop.now + seconds
        while not check():
            if self.bugs:
                raise self.bugs[0]
            assert self.loop.now < end, "it never came to pass"
            await asyncio.sleep(0.5)

    async def start(self):
        for machine in self.machines.values():
            machine.start()
        await self.until(lambda: all(machine.is_whole() for machine in self.machines.values()))

    def write(self, descriptor, parts, done):
        with open(descriptor, "wb", buffering=0):
            written = os.writev(descriptor, parts)
        self.loop.call_later(0.001, done, written)


def stamp_of_contents(catalog, epoch):
    """Files have the real clock's times. With this, a saved disk is a snapshot, and not a copy of its files."""
    files = Path(catalog._disk.objects.epoch_folder(epoch)).glob("[!i]*")
    return repr(sorted((path.name, crc32(path.read_bytes())) for path in files)).encode()


def watched(world, step):
    def then_watch(*arguments):
        result = step(*arguments)
        world.watch()
        return result

    return then_watch


def note_surprise(world, _, *arguments):
    """A keeper starts again after any error, which would hide a bug."""
    errors = [it for it in arguments if isinstance(it, Exception)]
    world.bugs += [
        it for it in errors if not isinstance(it, Unavailable | OSError | CopiesLost | sqlite3.Error)
    ]


@contextmanager
def simulated(seed, names, settings=(), is_coded=False):
    """A world whose loop is the caller's to run and to close."""
    with ExitStack() as stack:
        memory = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
        world = World(
            seed, names, Path(stack.enter_context(tempfile.TemporaryDirectory(dir=memory))), is_coded
        )
        for target, name, value in [
            *(
                in_this_thread(module, "monotonic", world.loop.time)
                for module in (time, keeper, placement, rounds, writing)
            ),
            *(
                in_this_thread(random, name, getattr(world.random, name))
                for name in ("random", "gauss", "sample")
            ),
            in_this_thread(os, "urandom", world.random.randbytes),
            (keeper, "thread_time", lambda: 0),
            (Catalog, "_stamp", stamp_of_contents),
            (writes, "write_and_close", world.write),
            (FolderObjects, "room", lambda objects: world.room(objects)),
            (handlers, "disk_of", str),
            (Disk, "free_share", lambda self: 0.5),
            (LoggedObjects, "remove", watched(world, LoggedObjects.remove)),
            (Disk, "stop_wanting", watched(world, Disk.stop_wanting)),
            (Disk, "declared_whole", lambda disk, whole=Disk.declared_whole: world.watching(whole(disk))),
            *settings,
        ]:
            stack.enter_context(patch.object(target, name, value))

        stack.enter_context(patch.object(keeper.logger, "warning", partial(note_surprise, world)))
        stack.enter_context(world.patches)
        yield world


def simulate(seed, names, story, settings=(), is_coded=False):
    """Run `await story(world)`."""
    with simulated(seed, names, settings, is_coded) as world:

        async def run():
            try:
                return await story(world)
            finally:
                for machine in list(world.machines.values()):
                    with suppress(Exception):
                        await machine.crash()

        with asyncio.Runner(loop_factory=lambda: world.loop) as runner:
            result = runner.run(run())
        assert not world.bugs
        return result
