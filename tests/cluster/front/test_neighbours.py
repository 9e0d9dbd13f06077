"""No request keeps others waiting: not by its class, its token's crowd, its client's link, or its client's leaving."""

import asyncio
import logging
import random
import socket
import time
from contextlib import asynccontextmanager
from functools import partial, wraps
from types import SimpleNamespace
from typing import get_args

import pyarrow as pa
import pytest
import uvloop

from hedgerow.api import limits
from hedgerow.api.access import Caller
from hedgerow.api.request import Request, RequestClass
from hedgerow.client.http.connection import Connection, Head
from hedgerow.client.uploads import as_part
from hedgerow.cluster.front import admission, exchanges, server, transfers
from hedgerow.cluster.front.admission import GUEST_BYTES, SIZES, Gate, Place
from hedgerow.cluster.settings import secrets
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.service import audio, messages, questions, registry, wire
from hedgerow.util import memory, tasks
from hedgerow.util.tasks import spawn

MIB = 1 << 20
READ = messages.Read("commit", [], ["id"])
ROWS = pa.table({"payload": [random.Random(0).randbytes(12 * MIB)]})
PART = as_part([memoryview(random.Random(1).randbytes(MIB))])


def on_uvloop(test):
    return wraps(test)(lambda **given: uvloop.run(asyncio.wait_for(test(**given), 60)))


async def until(condition):
    while not condition():
        await asyncio.sleep(0.005)


class Lab:
    """A real front, whose handlers are the test's. Any token is valid."""

    def __init__(self, front, port):
        self.front, self.port, self.sockets = front, port, []
        self.started, self.stopped, self.may_end = [], [], asyncio.Event()

    async def serve(self, engine, coordinator, caller, request, data):
        self.started.append((caller.token, request, data))
        if caller.token.startswith("stuck"):
            try:
                await self.may_end.wait()
            except asyncio.CancelledError:
                self.stopped.append(request)
                raise
        if request != READ:
            return None, None
        return None, ROWS.take([0]) if caller.token == "copy" else ROWS

    async def ask(self, token, request, data=None, withheld=0):
        """Returns the socket, and the end of the request that was not sent."""
        body = bytes(wire.encode_request(request, data))
        head = f"POST {wire.PATH}{type(request).__name__} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n"
        text = f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body
        self.sockets.append(client := socket.create_connection(("127.0.0.1", self.port)))
        client.setblocking(False)
        await asyncio.get_running_loop().sock_sendall(client, text[: len(text) - withheld])
        return client, text[len(text) - withheld :]

    async def answer(self, client):
        self.sockets.remove(client)
        reader, writer = await asyncio.open_connection(sock=client)
        while (head := await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 1"):
            pass
        body = await reader.readexactly(int(head.partition(b"Content-Length: ")[2].split()[0]))
        writer.close()
        return int(head.split()[1]), wire.decode(body, object)[1]

    async def call(self, token, request, data=None):
        return await self.answer((await self.ask(token, request, data))[0])

    def is_idle(self):
        return not any(gate._held or gate.waiting for gate in self.front._gates.values())


@pytest.fixture
def lab(tmp_path, monkeypatch):
    async def caller(token, calls_the_refs):
        return Caller(token, "admin")

    @asynccontextmanager
    async def start(**sizes):
        secrets.create(tmp_path / "secrets", ["127.0.0.1"])
        monkeypatch.setattr(server, "SIZES", SIZES | sizes)
        monkeypatch.setattr(transfers, "_LEFT_FREE_BYTES", 0)
        for name in "Survey", "ClusterCoordinator", "Loads":
            monkeypatch.setattr(server, name, lambda *_: None)
        me = Node("node", "127.0.0.1", "zone", str(tmp_path), {"front": 0}, 1)
        cluster, reach = Cluster([me], str(tmp_path / "secrets"), False), SimpleNamespace(is_lost=bool)
        front = server.Front(cluster, me, server.Peers(cluster, me), reach)
        front.engine, front._tokens = object(), SimpleNamespace(caller=caller)
        listener = await asyncio.get_running_loop().create_server(
            partial(exchanges.Exchange, front._answer), "127.0.0.1", 0
        )
        made = Lab(front, listener.sockets[0].getsockname()[1])
        monkeypatch.setattr(server, "serve", made.serve)
        try:
            yield made
        finally:
            listener.close()
            made.may_end.set()
            for each in made.sockets:
                each.close()
        await until(lambda: made.is_idle() and not front._transfers._spooled_bytes)

    return start


@pytest.mark.parametrize(
    "kind", [*registry.REQUESTS.values(), messages.Status], ids=lambda kind: kind.__name__
)
def test_every_request_declares_its_class_and_a_bound_on_its_cost(kind):
    request_class, most_bytes = vars(kind)["cost"]
    assert request_class in SIZES
    assert 0 < most_bytes <= limits.MAX_WRITE_BYTES


def test_every_class_has_a_gate():
    assert set(SIZES) == set(get_args(RequestClass))


@pytest.mark.parametrize("base", [Request, messages.GetEpoch])
def test_a_request_without_a_cost_of_its_own_gets_no_handler(base):
    class Costless(base, frozen=True):
        pass

    async def serve(request: Costless): ...

    with pytest.raises(TypeError, match="must declare its class"):
        registry.handler(serve)


@on_uvloop
async def test_a_crowded_front_says_so_as_soon_as_a_request_comes(lab, monkeypatch):
    monkeypatch.setattr(server, "_CROWD", 1)
    monkeypatch.setattr(server, "LIFE_SECONDS", 3600)
    async with lab() as it:
        await it.ask("stuck", READ)
        await until(lambda: it.started)
        client, _ = await it.ask("stuck", READ)
        head = Head.starting(await asyncio.get_running_loop().sock_recv(client, 1000))
        assert head.is_interim and head.is_crowded


@on_uvloop
async def test_tokens_take_turns_and_the_one_that_holds_least_goes_first():
    gate, order = Gate(2, 2), []

    async def visit(token):
        await gate.admit(place := Place(gate, token, 1))
        order.append(token)
        await asyncio.sleep(0)
        place.leave()

    assert gate.admit_now(Place(gate, "c", 1))
    await asyncio.gather(*map(visit, "aaaaccbbb"))
    assert "".join(order) == "aabababcc"


def test_the_largest_request_leaves_room_for_others():
    gate = Gate(*SIZES["upload"])
    huge, other, part = (Place(gate, "", gate.weight(size)) for size in (1 << 40, 1 << 40, 12 * MIB))
    assert [gate.admit_now(place) for place in (huge, other, part)] == [True, False, True]


@pytest.mark.parametrize(
    "heavy, data, quick, its_data",
    [
        (questions.Sift("c", 0, b"", ["id"]), None, messages.Merge("a", "b", "merge", op_id="1"), None),
        (messages.CreateRef("pin", "p", "a", where=b"x", op_id="1"), None, messages.Describe("a"), None),
        (messages.Get("c", []), pa.table({"id": ["a"] * 99}), messages.Get("c", []), pa.table({"id": ["a"]})),
        (audio.PutPart("b"), PART, messages.ImportRows("b", op_id="1"), PART),
        (messages.ImportRows("b", op_id="1"), ROWS, messages.ImportRows("b", op_id="2"), PART),
    ],
)
@on_uvloop
async def test_quick_requests_do_not_wait_behind_heavy_ones(lab, heavy, data, quick, its_data):
    async with lab(**dict.fromkeys(SIZES, (1, 64 * MIB))) as lab:
        await lab.ask("stuck", heavy, data)
        await until(lambda: lab.started)
        assert (await lab.call("a", quick, its_data))[0] == 200


@on_uvloop
async def test_a_request_over_its_bound_is_refused_unread(lab):
    async with lab() as lab:
        client, _ = await lab.ask("a", messages.GetRef("n" * 2 * MIB), withheld=2 * MIB)
        assert (await lab.answer(client))[0] == 400
        assert not lab.started


@on_uvloop
async def test_readers_that_stall_hold_nothing_and_get_their_whole_answers(lab):
    async with lab(scan=(2, 24 * MIB)) as lab:
        stalled = [(await lab.ask("a", READ))[0] for _ in range(5)]
        await until(lambda: len(lab.started) == 5 and lab.is_idle())
        assert await lab.call("a", READ) == (200, ROWS)
        assert [await lab.answer(client) for client in stalled[1:]] == [(200, ROWS)] * 4


@on_uvloop
async def test_an_answer_that_waits_on_the_disk_leaves_memory(lab):
    async with lab(scan=(2, 24 * MIB)) as lab:
        before = pa.total_allocated_bytes()
        stalled = [(await lab.ask("copy", READ))[0] for _ in range(3)]
        await until(lambda: len(lab.started) == 3 and lab.is_idle())
        await until(lambda: pa.total_allocated_bytes() - before < 6 * MIB)
        assert [await lab.answer(client) for client in stalled] == [(200, ROWS)] * 3


@on_uvloop
async def test_uploads_that_stall_hold_nothing_and_arrive_whole(lab):
    async with lab(upload=(2, 6 * MIB)) as lab:
        stalled = [await lab.ask("a", audio.PutPart("b"), PART, withheld=MIB - 999 * n) for n in range(5)]
        await until(lambda: lab.front._transfers._spooled_bytes > 5 * MIB and lab.is_idle())
        assert (await lab.call("a", audio.PutPart("b"), PART))[0] == 200
        for client, rest in stalled[1:]:
            await asyncio.get_running_loop().sock_sendall(client, rest)
            assert (await lab.answer(client))[0] == 200
        assert [data for *_, data in lab.started] == [PART] * 5


@on_uvloop
async def test_with_no_room_on_the_disk_slow_clients_are_served_from_memory(lab, monkeypatch):
    async with lab(scan=(2, 24 * MIB), upload=(2, 6 * MIB)) as lab:
        monkeypatch.setattr(transfers, "_LEFT_FREE_BYTES", 1 << 60)
        reader, _ = await lab.ask("a", READ)
        writer, rest = await lab.ask("a", audio.PutPart("b"), PART, withheld=MIB // 2)
        await until(lambda: lab.started and not lab.front._transfers._moving)
        await asyncio.get_running_loop().sock_sendall(writer, rest)
        assert [await lab.answer(writer), await lab.answer(reader)] == [(200, None), (200, ROWS)]
        assert lab.started[-1][2] == PART


@on_uvloop
async def test_a_read_stops_when_its_client_goes_and_a_write_goes_on(lab):
    async with lab(scan=(1, MIB)) as lab:
        for request in messages.Merge("a", "b", "merge", op_id="1"), READ, READ:
            await lab.ask("stuck", request)
        await until(lambda: lab.front._gates["scan"].waiting)
        for client in reversed(lab.sockets):
            client.close()
        await until(lambda: len(lab.front._working) == 1)
        assert set(map(type, lab.stopped)) == {messages.Read}
        assert [visit.name for visit in lab.front._slow.running] == ["Merge"]


@on_uvloop
async def test_slow_requests_are_logged_with_where_they_waited_but_not_each_one(lab, monkeypatch, caplog):
    monkeypatch.setattr(admission, "SLOW_SECONDS", 0.05)
    monkeypatch.setattr(admission, "STUCK_SECONDS", 0.1)
    caplog.set_level(logging.INFO, admission.__name__)
    async with lab(ref=(1, MIB)) as lab:
        watching = asyncio.create_task(lab.front._slow.watch_forever())
        await lab.ask("stuck", messages.Describe("a"))
        await until(lambda: lab.started)
        calls = asyncio.gather(*(lab.call("team", messages.GetEpoch()) for _ in range(5)))
        await until(lambda: len(caplog.messages) == 2)
        lab.may_end.set()
        await calls
        watching.cancel()
    assert len(caplog.messages) == 4
    assert any("Describe of stuck" in line and "> Lab.serve:" in line for line in caplog.messages)
    assert "GetEpoch of team" in caplog.messages[-1]
    assert "ok. It waited for: front gate of refs" in caplog.messages[-1]


class Trickle:
    """A socket on a slow link."""

    def __init__(self, real):
        self._real = real

    def __getattr__(self, name):
        return getattr(self._real, name)

    def send(self, data):
        time.sleep(0.02)
        return self._real.send(data[: MIB // 100])

    def recv_into(self, room):
        time.sleep(0.02)
        return self._real.recv_into(room[: MIB // 8])


@pytest.mark.parametrize("sent, data", [(audio.PutPart("b"), PART), (READ, None)])
@on_uvloop
async def test_a_transfer_that_moves_outlasts_every_deadline(lab, monkeypatch, sent, data):
    monkeypatch.setattr(server, "LIFE_SECONDS", 0.02)
    for limit in "STALLED_UPLOAD_SECONDS", "STALLED_ANSWER_SECONDS":
        monkeypatch.setattr(exchanges, limit, 1)

    def post(token):
        connection = Connection(("127.0.0.1", lab.port), None, 1.5)
        lab.sockets.append(connection)
        connection._socket = Trickle(connection._socket)
        body = wire.encode_request(sent, data)
        return connection.post(wire.PATH + type(sent).__name__, token, body, time.monotonic() + 0.8)[0]

    async with lab() as lab:
        moving, stuck = await asyncio.gather(
            asyncio.to_thread(post, "a"), asyncio.to_thread(post, "stuck"), return_exceptions=True
        )
    assert moving == 200
    assert isinstance(stuck, TimeoutError)


@pytest.mark.parametrize(
    "trouble", [OSError(24, "Too many open files"), MemoryError(), ImportError("libarrow")]
)
@on_uvloop
async def test_a_nodes_own_trouble_sends_the_client_to_another_and_a_bug_does_not(lab, monkeypatch, trouble):
    errors = [trouble, KeyError()]

    async def fail(*_):
        raise errors.pop(0)

    async with lab() as lab:
        monkeypatch.setattr(server, "serve", fail)
        assert [(await lab.call("a", READ))[0] for _ in range(2)] == [503, 500]


async def arrive(gate, token, size_bytes=0):
    """The request's place, which holds nothing while it waits."""
    place = Place(gate, token, gate.weight(size_bytes))
    if not gate.admit_now(place):
        spawn(gate.admit(place))
        await asyncio.sleep(0)
    return place


@on_uvloop
async def test_crowds_that_never_leave_a_gate_keep_no_other_token_out():
    gate = Gate(*SIZES["write"])
    crowds = [await arrive(gate, token) for token in "abc" for _ in range(100)]
    for _ in range(3):
        other = await arrive(gate, "other")
        assert other.held
        other.leave()
    assert sum(place.held for place in crowds) <= gate.capacity_bytes * 5 // 4


@on_uvloop
async def test_parts_pass_a_large_write_that_waits_and_do_not_delay_it():
    gate = Gate(*SIZES["upload"])
    slow, large = [await arrive(gate, token, 60 * MIB) for token in "ab"]
    parts = [await arrive(gate, "c", 12 * MIB) for _ in range(3)]
    assert [bool(place.held) for place in (slow, large, *parts)] == [True, False, True, False, False]
    parts[0].leave()
    assert parts[1].held
    slow.leave()
    assert large.held


@on_uvloop
async def test_a_crowd_of_stalled_uploads_keeps_little_memory_each(lab, monkeypatch):
    monkeypatch.setattr(transfers, "_FEW_SPOOLS", 2)
    monkeypatch.setattr(exchanges, "STALLED_UPLOAD_SECONDS", 60)
    async with lab(upload=(2, 6 * MIB)) as lab:
        stalled = [await lab.ask("a", audio.PutPart("b"), PART, withheld=MIB) for _ in range(24)]
        await until(lambda: lab.front._transfers._spooled_bytes > 24 * MIB and lab.is_idle())
        assert sum(len(http._unfilled) for http in lab.front._working) < MIB
        await asyncio.get_running_loop().sock_sendall(*stalled[-1])
        assert (await lab.answer(stalled[-1][0]))[0] == 200
        assert lab.started[0][2] == PART


@on_uvloop
async def test_one_long_write_keeps_no_other_tokens_large_write_out(lab):
    write = messages.ImportRows("main", op_id="1")
    async with lab() as lab:
        await lab.ask("stuck", write, pa.concat_tables([ROWS] * 2))
        await until(lambda: lab.started)
        for token in "aab":
            assert (await lab.call(token, write, ROWS))[0] == 200


@on_uvloop
async def test_nor_one_that_is_too_large_for_a_guest(lab, monkeypatch):
    monkeypatch.setattr(memory, "spare_bytes", lambda: 1 << 40)
    write = messages.ImportRows("main", op_id="1")
    large = pa.table({"payload": pa.DictionaryArray.from_arrays([0] * 600, [bytes(MIB)])})
    async with lab() as lab:
        for count, token in enumerate(["stuck", "stuck too"], 1):
            await lab.ask(token, write, large)
            await until(lambda count=count: len(lab.started) == count)
        for token in "aab":
            assert (await lab.call(token, write, large))[0] == 200


@pytest.mark.parametrize(("spare_gib", "admitted"), [(7, "a"), (8, "ab"), (12, "abc"), (1000, "abc")])
@on_uvloop
async def test_such_writes_wait_for_memory_and_keep_no_smaller_guest_out(monkeypatch, spare_gib, admitted):
    monkeypatch.setattr(memory, "spare_bytes", lambda: spare_gib << 30)
    gate = Gate(*SIZES["upload"], GUEST_BYTES["upload"])
    for _ in range(2):
        costs = [*((token, 2 << 30) for token in "aabbcde"), ("z", 700 * MIB)]
        places = [Place(gate, token, gate.weight(cost), cost) for token, cost in costs]
        waits = [spawn(gate.admit(place)) for place in places]
        await asyncio.sleep(0)
        assert "".join(place.token for place in places if place.held) == admitted + "z"
        for wait in waits:
            wait.cancel()
        for place in places:
            place.leave()


@pytest.mark.parametrize("asked", [messages.Get("commit", []), messages.Merge("a", "b", "merge", op_id="1")])
@on_uvloop
async def test_small_requests_that_read_much_wait_for_room(lab, monkeypatch, asked):
    reading = []

    async def serve(engine, coordinator, caller, request, data):
        if caller.token == "large":
            for size_bytes in MIB, 8 * MIB, 100 * MIB:
                await tasks.wait_for(size_bytes)
            reading.append(request)
            await lab.may_end.wait()
        return None, None

    async with lab() as lab:
        monkeypatch.setattr(server, "serve", serve)
        calls = [spawn(lab.call("large", asked)) for _ in range(40)]
        await until(lambda: len(reading) + sum(gate.waiting for gate in lab.front._gates.values()) == 40)
        assert len(reading) == 2
        assert (await lab.call("small", asked))[0] == 200
        lab.may_end.set()
        assert {status for status, _ in await asyncio.gather(*calls)} == {200}
