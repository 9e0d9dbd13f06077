"""Puts the real planner, range server and client of read plans on the simulated storage nodes.

The client's code blocks, so it runs outside the loop, and turns the loop while it waits.
Stand-ins take the place of the sockets, a front's HTTP and tokens, and the engine's search for rows.
"""

import asyncio
import random
from collections import Counter
from contextlib import contextmanager
from functools import reduce
from http import HTTPStatus
from itertools import pairwise
from operator import xor
from types import SimpleNamespace
from typing import NamedTuple

import pyarrow as pa
from replica_world import SMALL_PIECES, Peers, joined, simulated
from world import START, in_this_thread
from xxhash import xxh3_64_intdigest

from hedgerow.api.outcomes import Failure
from hedgerow.client.http import holders, nodes, range_connection, remote
from hedgerow.cluster.front import ranges
from hedgerow.engine.data import apart
from hedgerow.errors import HedgerowError, Unauthorized, Unavailable
from hedgerow.format import payloads
from hedgerow.service import wire
from hedgerow.service.audio import PLAN, ReadRanges, holders_of
from hedgerow.storage.coding import codec, pieces
from hedgerow.storage.object_logs import records
from hedgerow.storage.objects import object_name

FULL_BYTES = 1536
GRANT_SECONDS = 120
SMALL_PARTS = [
    *SMALL_PIECES,
    *((module, "FULL_BYTES", FULL_BYTES) for module in (pieces, holders, ranges, apart)),
    (pieces, "NEARLY_FULL_BYTES", FULL_BYTES * 7 // 8),
    (records, "LARGEST_BYTES", 450),  # So a full part's fragments are files, and the others lie in logs.
    (holders, "_REQUEST_BYTES", 500),
    (holders, "_KEPT_SIZES", range(1000, 1 << 20)),
]


class Broken(AssertionError):
    pass


class Chunk(NamedTuple):
    name: str
    offset: int
    size: int


class Wire:
    """A connection to a front. An answer comes in pieces of any size, and may stop or stall after each."""

    def __init__(self, site, machine, protocol):
        self._site, self._machine, self._protocol = site, machine, protocol
        self._process, self._is_open = machine.handlers, True

    def abort(self):
        self._is_open = False

    def write(self, request):
        if self._machine.handlers is self._process:
            task = self._machine.spawn(self._answer(*request.split(b"\r\n\r\n", 1)))
            task.add_done_callback(lambda _: task.cancelled() and self._protocol.connection_lost(None))
        else:
            self._protocol.connection_lost(None)

    async def _answer(self, head, body):
        site, luck = self._site, self._site.world.random
        token = head.partition(b"Bearer ")[2].split()[0].decode()
        await site.travel(self._machine)
        try:
            request, _ = wire.decode_request(body, ReadRanges)
            status, body = HTTPStatus.OK, await site.serve(self._machine, token, request)
        except HedgerowError as error:
            status = HTTPStatus.UNAUTHORIZED if isinstance(error, Unauthorized) else HTTPStatus(503)
            body = wire.encode(Failure.of(error), None)
        rest = b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%b" % (status, len(body), body)
        while rest:
            await site.travel(self._machine)
            if not self._is_open:
                return
            if luck.random() < site.world.loss:
                return self._protocol.connection_lost(None)
            room = self._protocol.get_buffer(-1)
            size = min(len(room), len(rest), luck.choice([3, 60, 200, 5000]))
            room[:size], rest = rest[:size], rest[size:]
            self._protocol.buffer_updated(size)


class Client(remote.Remote):
    def __init__(self, site, token):
        self._site, self._token, self._nodes = site, token, site.nodes

    def filled(self, planned, deadline):
        table = super().filled(planned, deadline)
        self._site.counts["left" if table is None else "done"] += 1
        return table

    def _post(self, request, data, deadline):
        site = self._site
        for node in self._nodes.all.values():
            if node.is_down:
                site.check_health(node)
        machine = site.world.random.choice([it for it in site.fronts if it.handlers])
        return None, site.run(
            site.take(machine, self._token, data["position"].to_pylist(), request.takes_plan)
        )


class Site:
    """The fronts, the clips that they serve, and one process of clients. It judges every answer of a holder."""

    def __init__(self, world):
        self.world = world
        self.parts, self.clips, self.fronts = {}, [], {}
        """A clip is a list of chunks, or else what its row has inline."""
        self.grants = {}
        """By token and grant, the chunk that it was made for, and when."""
        self.revoked, self.counts = set(), Counter()
        self.skipped_seconds = 0
        """How far the fronts' wall clocks have been put forward."""
        self.has_damage = False
        self._summands = {}
        self.nodes = nodes.Nodes([], None)
        reader = holders.PlanReader(self.nodes)
        for setting in [
            *(in_this_thread(module, "monotonic", world.loop.time) for module in (nodes, range_connection)),
            in_this_thread(random, "getrandbits", world.random.getrandbits),
            (ranges, "time", SimpleNamespace(time=self.wall_time)),
            (ranges, "get_many", self._counted(ranges.get_many)),
            (range_connection, "aiofastnet", SimpleNamespace(create_connection=self._connect)),
            (range_connection, "sockets", SimpleNamespace(connect=lambda host, _, start: start(host))),
            (holders, "reader_of", lambda _: reader),
            (holders, "_loop", lambda: world.loop),
            in_this_thread(asyncio, "run_coroutine_threadsafe", self._finished),
            (self.nodes, "_start_check", self.check_health),
        ]:
            world.patch(*setting)

    def run(self, work):
        try:
            return self.world.loop.run_until_complete(work)
        finally:
            if self.world.bugs:
                raise self.world.bugs[0]

    def wall_time(self):
        return START + self.world.loop.now + self.skipped_seconds

    def open_fronts(self):
        """They outlive the restarts of their machines, and so remember places on disks that are gone."""
        for machine in self.world.machines.values():
            if machine not in self.fronts and machine.node.id in self.world.map.zones():
                live, seals = Peers(self.world, machine).live, ranges.Seals("secret")
                self.fronts[machine] = ranges.Planner(live, seals), ranges.RangeServer(live, seals)
                self.world.loop.call_soon(self.world.spawn, machine._follow(live, self.world.map_lag))
                address = holders.parse_address(machine.node.address("front"))
                self.nodes.all = self.nodes.all | {address: nodes.Node(address, self.nodes)}

    async def write(self, epoch):
        """A part of each kind: whole copies, two pieces, short, nearly full and full."""
        luck, chunks = self.world.random, []
        for size in luck.sample([60, 120, 500, 1000, 1400, FULL_BYTES], 6):
            name = object_name(epoch, data := luck.randbytes(size))
            await luck.choice([it for it in self.fronts if it.handlers]).objects.put(name, data)
            self.parts[name] = self.world.published[name] = data
            ends = [0, *sorted(luck.sample(range(1, size), 3)), size]
            chunks += [Chunk(name, start, stop - start) for start, stop in pairwise(ends)]
        self.clips += [None, b"", b"inline", luck.sample(chunks, 2), *([it] for it in chunks)]

    def chunks(self, position):
        return clip if isinstance(clip := self.clips[position], list) else []

    def bytes_of(self, chunk):
        return self.parts[chunk.name][chunk.offset : chunk.offset + chunk.size]

    def payload(self, position):
        return b"".join(map(self.bytes_of, self.chunks(position))) or self.clips[position]

    def _places(self, position):
        places = [
            payloads.PLACE.pack(1, bytes.fromhex(it.name), *it[1:], xxh3_64_intdigest(self.bytes_of(it)))
            for it in self.chunks(position)
        ]
        return b"".join([payloads.key_of(self.payload(position)), *places]) if places else None

    async def take(self, machine, token, positions, takes_plan):
        self._admit(token)
        inline = pa.array([None if self.chunks(at) else self.clips[at] for at in positions], pa.binary())
        places = pa.array(map(self._places, positions), pa.binary())
        if not takes_plan or places.null_count == len(places):
            await asyncio.wait([loading := machine.spawn(apart.load(machine.objects, inline, places))])
            if loading.cancelled():
                raise Unavailable("it closed the connection")
            return pa.table({"position": positions, "payload": loading.result()})
        table = pa.table({"position": positions, "payload": inline, payloads.APART: places})
        table = self.fronts[machine][0].planned(token, table)
        record = holders_of(table).record()
        for position, plan in zip(positions, table[PLAN].to_pylist(), strict=True):
            for chunk, (grant, *_) in zip(
                self.chunks(position), record.iter_unpack(plan or b""), strict=True
            ):
                self.grants[token, grant] = chunk, self.wall_time()
        return wire.decode(wire.encode(None, table), None)[1]

    async def serve(self, machine, token, request):
        self._admit(token)
        now = self.wall_time()
        body = joined(await self.fronts[machine][1].serve(machine.objects, token, request))
        end = wire.message_end(memoryview(body))
        left_out = {it.at for it in wire.decode(body[:end], ReadRanges.answer)[0]}
        self.counts["misdirected"] += len(left_out)
        for at, ask in enumerate(request.each()):
            grant, offset, length, *_ = ask
            chunk, made_at = self.grants.get((token, grant), (None, 0))
            if not chunk or not chunk.offset <= offset <= chunk.offset + chunk.size - length:
                raise Broken("a holder served a range that was not granted to this token")
            if now > made_at + GRANT_SECONDS:
                raise Broken("a holder served a grant that had expired")
            if at not in left_out:
                given, end = body[end : end + length], end + length
                if ask.among:
                    given = self._summed(chunk.name, ask, given)
                if (
                    given
                    and not self.has_damage
                    and given != self.bytes_of(Chunk(chunk.name, offset, length))
                ):
                    raise Broken("a holder served other bytes than those granted, though no disk is damaged")
        return body

    def _summed(self, name, ask, given):
        """The range, once all its summands have been served. None may show the bytes that it was made from."""
        self.counts["summands"] += 1
        numbers = tuple(n for n in range(64) if ask.among >> n & 1)
        cut = pieces.Cut(len(self.parts[name]), len(numbers))
        wanted, start = divmod(ask.offset, cut.piece_bytes)
        [fragment] = cut.encode(self.parts[name], [ask.number])
        columns = bytes(fragment[start : start + ask.length]).ljust(ask.length, b"\0")
        if ask.length >= 8 and given == codec.term(numbers, wanted, ask.number, columns):
            raise Broken("a summand came bare, and so gives away bytes that were not granted")
        served = self._summands.setdefault((name, ask.offset, ask.length, numbers), {})
        served[ask.number] = int.from_bytes(given)
        return len(served) == len(numbers) and reduce(xor, served.values()).to_bytes(ask.length)

    def _admit(self, token):
        if token in self.revoked:
            raise Unauthorized("the token was revoked")

    async def travel(self, machine):
        await asyncio.sleep(max(0.001, max(machine.paused_until, machine.cut_until) - self.world.loop.now))

    def check_health(self, node):
        machine = self._machine_at(node.address[0])
        if machine.handlers and max(machine.paused_until, machine.cut_until) <= self.world.loop.now:
            node.is_down = False
            node.hear()

    def _machine_at(self, host):
        return self.world.machines[host]

    async def _connect(self, loop, make_protocol, sock, **_):
        await self.travel(machine := self._machine_at(sock))
        if not machine.handlers:
            raise ConnectionRefusedError
        make_protocol().connection_made(Wire(self, machine, make_protocol()))

    def _finished(self, work, loop):
        self.run(task := loop.create_task(work))
        return task

    def _counted(self, get_many):
        def relay(objects, spans):
            self.counts["relayed"] += len(spans)
            return get_many(objects, spans)

        return relay


@contextmanager
def five_nodes(seed):
    with (
        simulated(seed, "a b c d e", SMALL_PARTS, is_coded=True) as world,
        asyncio.Runner(loop_factory=lambda: world.loop),
    ):
        site = Site(world)
        try:
            site.run(world.start())
            site.open_fronts()
            site.run(site.write(1))
            site.run(asyncio.sleep(2))
            yield site
        finally:
            for machine in world.machines.values():
                world.loop.run_until_complete(machine.crash())
