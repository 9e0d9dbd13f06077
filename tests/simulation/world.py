"""A world in which the real engine runs on simulated time, refs and objects. A seed decides all that happens."""

import asyncio
import math
import os
import random
import selectors
import tempfile
import time
from bisect import bisect_left
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from threading import get_ident
from unittest.mock import patch

import hedgerow.service.handlers  # noqa: F401
from hedgerow.api.access import OWNER
from hedgerow.collect import archive, check, compaction, epochs, keys, logparts, parking, tally
from hedgerow.collect import names as object_names
from hedgerow.engine import sorted_tables
from hedgerow.engine.core import Engine
from hedgerow.engine.data import compacted as finding_compacted
from hedgerow.engine.data import segment_log
from hedgerow.engine.data import segment_log as log
from hedgerow.engine.graph import commits
from hedgerow.engine.landing import batch
from hedgerow.engine.operations.allowance import here_or_by_deputy
from hedgerow.errors import Unavailable
from hedgerow.format import bundle, shelves
from hedgerow.index import executor
from hedgerow.index.feed import Feed
from hedgerow.index.shard import Shard
from hedgerow.service.errands import serve_with_help
from hedgerow.service.registry import serve
from hedgerow.storage import gathering
from hedgerow.storage.objects import Absent, Damaged, epoch_of, matches
from hedgerow.storage.refs import Entry, satisfies, up_to_bytes

START = datetime(2020, 1, 1, tzinfo=UTC).timestamp()

# A few dozen writes then span many pages, blocks, archive segments and tree versions.
SMALL_SIZES = [
    (log, "BLOCK", 8),
    (logparts, "BLOCK", 8),
    (log, "PAGE_ENTRIES", 3),
    (segment_log, "PAGE_ENTRIES", 3),
    (logparts, "BULK_KEYS", 3),
    (keys, "BULK_KEYS", 3),
    (keys, "_FIRST_PAGE_KEYS", 1),
    (keys, "_PAGE_KEYS", 4),
    (archive, "LEAST_KEYS", 2),
    (shelves, "ENTRIES", 16),
    (bundle, "STRETCH", 16),
    (bundle, "STRETCHES_A_RECORD", 2),
    (compaction, "LEAST_MEMBERS", 2),
    (compaction, "LEAST_NEW", 4),
    (finding_compacted, "MANY", 2),
    (object_names, "MEMORY_BYTES", 300),
    (gathering, "_MANY_SMALL", 2),
    (epochs, "_INLINE_BYTES", 150),
    (check, "_PACKS_A_STEP", 9),
    (tally, "INLINE_KEYS", 20),
    (tally, "_PACKS_A_SAVE", 12),
    (batch, "SHARED_TAIL", 6),
    (batch, "PRIVATE_TAIL", 10),
    (commits, "INLINE_BYTES", 800),
    (commits, "_PACKS_AT_ONCE", 3),
]

# Every pack is then an object before it is published, as a large one is.
NO_INLINE_PACKS = [(commits, "INLINE_BYTES", 0)]

# Every ref is then parked as soon as it can be, in tables of several levels.
EAGER_PARKING = [
    (parking, "MAX_RESIDENT", 0),
    (parking, "IDLE_SECONDS", 0),
    (parking, "QUIET_SECONDS", 0),
    (parking, "_REFS_AT_ONCE", 3),
    (sorted_tables, "LEAF_KEYS", 2),
    (sorted_tables, "FAN_OUT", 2),
]


class SimulatedLoop(asyncio.SelectorEventLoop):
    """It jumps to the next timer when idle, and runs no threads."""

    def __init__(self):
        self.now = 0.0
        super().__init__(_Jumping(self))

    def time(self):
        return self.now

    def run_in_executor(self, executor, function, *args):
        async def run():
            return function(*args)

        return self.create_task(run())


class _Jumping(selectors.SelectSelector):
    def __init__(self, loop):
        super().__init__()
        self._loop = loop

    def select(self, timeout=None):
        assert timeout is not None, "deadlock"
        self._loop.now += timeout
        assert self._loop.now < 1e5, "no progress"
        return []


class MemoryRefs:
    def __init__(self):
        self.entries = {}
        self.revision = 0

    def get(self, *names):
        return [self.entries.get(name) for name in names]

    def scan(self, start, end, limit, most_bytes=math.inf):
        names = sorted(self.entries)
        names = names[bisect_left(names, start) : bisect_left(names, end)][:limit]
        return up_to_bytes([(name, self.entries[name]) for name in names], most_bytes)

    def commit(self, guards, changes):
        if not all(satisfies(self.entries.get(name), guard) for name, guard in guards.items()):
            return None
        self.revision += 1
        for name, value in changes.items():
            if value is None:
                self.entries.pop(name, None)
            else:
                self.entries[name] = Entry(value, self.revision)
        return self.revision

    def under(self, prefix):
        return sorted(name for name in self.entries if name.startswith(prefix))


class MemoryObjects:
    def __init__(self):
        self.stored = {}
        self.unlisted = set()
        """Those on nodes that are away."""
        self.marked = set()

    def put(self, name, data):
        self.stored[name] = bytes(data)

    def get(self, name, span=None):
        if (data := self.stored.get(name)) is None:
            raise Absent(f"there is no object {name}")
        data = data[span.offset : span.offset + span.length] if span else data
        if not matches(name, span, data):
            raise Damaged(name)
        return data

    def epochs(self):
        return sorted(set(map(epoch_of, self.stored)))

    def names(self, epoch):
        return [name for name in self.stored if epoch_of(name) == epoch and name not in self.unlisted]

    def delete(self, names):
        for name in names:
            self.stored.pop(name, None)

    def marks(self):
        return sorted(self.marked)

    def put_mark(self, name):
        self.marked.add(name)

    def delete_marks(self, names):
        self.marked -= set(names)


class Process:
    """An engine with its own caches, whose every call to storage can be delayed, lost or cut short."""

    def __init__(self, world):
        self.world = world
        self.alive = True
        self.latency = 0.005
        self.paused_until = 0.0
        self.before_call = None
        """A coroutine function that is given the method and its arguments."""
        self.deputy = None
        """The process that takes over what is too slow here."""
        self.is_embedded = False
        """Whether it serves as a folder's process does."""

    async def request(self, request, data=None):
        answer, table = await self._serve(request, data)
        return answer if table is None else table

    async def _serve(self, request, data):
        if self.is_embedded:
            return await serve_with_help(self.engine, None, request, data)
        here = partial(serve, self.engine, None, OWNER, request, data)
        return await here_or_by_deputy(
            here, lambda: bool(self.deputy), lambda *_: self.deputy._serve(request, data)
        )

    async def call(self, target, method, *args):
        world = self.world
        if self.before_call:
            await self.before_call(method, *args)
        await self._travel()
        fate = world.random.random() / world.loss if world.loss else 1
        if fate < 1 / 3:
            raise Unavailable("the request was lost")
        if fate < 2 / 3 and method in ("commit", "put", "delete", "put_mark", "delete_marks"):
            world.loop.call_later(world.random.expovariate(1 / 5), getattr(target, method), *args)
            raise Unavailable("the request is late")
        world.calls += 1
        result = getattr(target, method)(*args)
        await self._travel()
        if fate < 1:
            raise Unavailable("the reply was lost")
        return result

    async def _travel(self):
        world = self.world
        slow = world.random.random() < 5 * world.loss
        await asyncio.sleep(world.random.expovariate(2 if slow else 1 / self.latency))
        if self.paused_until > world.loop.now:
            await asyncio.sleep(self.paused_until - world.loop.now)
        if not self.alive:
            raise Unavailable("the process has crashed")


class _Link:
    def __init__(self, process, target):
        for method in (
            "get",
            "scan",
            "commit",
            "put",
            "epochs",
            "names",
            "delete",
            "marks",
            "put_mark",
            "delete_marks",
        ):
            setattr(self, method, partial(process.call, target, method))


class _AnyHome:
    """Every call may go to another home, and a failed one is repeated there."""

    def __init__(self, process, local):
        self.append = partial(self._call, "append")
        self._process = process
        self._world = process.world
        self._local = local

    async def land(self, proposal):
        """A process that guesses lands on its own branches itself, as a front does."""
        if self._process.engine.recall.seconds and not (proposal.ref.shared or proposal.source):
            return await self._local.land(proposal)
        return await self._call("land", proposal)

    async def _call(self, method, *args):
        with suppress(Unavailable):
            return await getattr(self._world.random.choice(self._world.homes or [self._local]), method)(*args)
        return await getattr(self._local, method)(*args)


class World:
    def __init__(self, seed, folder):
        self.random = random.Random(seed)
        self.loop = SimulatedLoop()
        self.refs = MemoryRefs()
        self.objects = MemoryObjects()
        self.homes = []
        self.loss = 0.0
        """The share of calls that fail. Five times as many are slow."""
        self.calls = 0
        self._folder = folder

    async def start(self, is_home=False):
        process = Process(self)

        def homes(local):
            if is_home:
                self.homes = [*self.homes[-1:], local]
            return _AnyHome(process, local)

        def index(_, log):
            return Shard(self._folder, Feed(log), checkpointed=False)

        while True:
            with suppress(Unavailable):
                links = _Link(process, self.refs), _Link(process, self.objects)
                process.engine = await Engine.open(*links, 1 << 20, index, homes)
                return process


def in_this_thread(module, name, simulated):
    """A setting that leaves the threads of earlier tests their own clock, and keeps them from drawing on the seed."""
    real, thread = getattr(module, name), get_ident()
    return module, name, lambda *args, **how: (simulated if get_ident() == thread else real)(*args, **how)


def simulate(seed, story, settings=()):
    """Run `await story(world)`."""
    with ExitStack() as stack:
        world = World(seed, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        loop = world.loop
        for target, name, value in [
            *SMALL_SIZES,
            *settings,
            in_this_thread(os, "urandom", world.random.randbytes),
            in_this_thread(random, "randrange", world.random.randrange),
            in_this_thread(time, "monotonic", loop.time),
            in_this_thread(executor, "monotonic", loop.time),
            in_this_thread(time, "time", lambda: START + loop.now),
        ]:
            stack.enter_context(patch.object(target, name, value))
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            return runner.run(story(world))
