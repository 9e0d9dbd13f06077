"""The front's HTTP: requests arrive whole however they are divided, and no client holds a connection for ever."""

import asyncio
import random
from contextlib import asynccontextmanager
from functools import partial, wraps
from http import HTTPStatus

import pytest
import uvloop

from hedgerow.cluster.front import exchanges
from hedgerow.cluster.front.admission import Gate, Place
from hedgerow.errors import Unavailable


def on_uvloop(test):
    return wraps(test)(lambda **given: uvloop.run(asyncio.wait_for(test(**given), 60)))


async def echo(http):
    if http.head.path == "/refuse":
        return await http.send(HTTPStatus.FORBIDDEN, [b"no"])
    if http.head.path == "/later":
        await asyncio.sleep(0.02)
    try:
        await http.send(HTTPStatus.OK, [http.head.authorization.encode(), await http.read()])
    except Unavailable as error:
        await http.send(HTTPStatus.SERVICE_UNAVAILABLE, [str(error).encode()])


@asynccontextmanager
async def connected(answer=echo):
    server = await asyncio.get_running_loop().create_server(
        partial(exchanges.Exchange, answer), "127.0.0.1", 0
    )
    reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
    try:
        yield reader, writer
    finally:
        writer.transport.abort()
        server.close()
        await asyncio.sleep(0.01)


def request(path, body):
    return b"POST %b HTTP/1.1\r\nauthorization: x\r\nContent-Length: %d\r\n\r\n%b" % (path, len(body), body)


async def reply(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    size = int(head.partition(b"Content-Length: ")[2].split()[0])
    return int(head.split()[1]), await reader.readexactly(size)


@pytest.mark.parametrize("piece", [7, 5000, 10**9])
@on_uvloop
async def test_requests_are_answered_in_order_however_they_are_divided(piece):
    rng = random.Random(piece)
    sizes = [0, 1, 300] if piece == 7 else [0, 1, 16_300, 16_385, 40_000, 70_000, 5_000_000 * (piece > 5000)]
    bodies = [(b"\r\n\r\n" + rng.randbytes(size))[:size] for size in sizes * 3]
    stream = b"".join(request(rng.choice([b"/now", b"/later"]), body) for body in bodies)
    async with connected() as (reader, writer):
        for at in range(0, len(stream), piece):
            writer.write(stream[at : at + piece])
            await asyncio.sleep(0)
        assert [await reply(reader) for _ in bodies] == [(200, b"x" + body) for body in bodies]


@on_uvloop
async def test_an_unread_body_is_never_taken_for_a_request():
    async with connected() as (reader, writer):
        writer.write(request(b"/refuse", request(b"/now", b"inner")) + request(b"/now", b"next"))
        assert [await reply(reader), await reply(reader)] == [(403, b"no"), (200, b"xnext")]


@on_uvloop
async def test_a_refusal_reaches_a_client_that_is_still_uploading(monkeypatch):
    monkeypatch.setattr(exchanges, "_LINGER_SECONDS", 1.5)
    async with connected() as (reader, writer):
        writer.write(request(b"/refuse", request(b"/now", bytes(1000)) * 20_000))
        await writer.drain()
        assert (await reader.read()).endswith(b"Connection: close\r\n\r\nno")


@pytest.mark.parametrize("sent", [b"", b"POST / HT", request(b"/now", b"whole")[:-1]])
@on_uvloop
async def test_a_silent_client_is_hung_up_on(monkeypatch, sent):
    for limit in "IDLE_SECONDS", "STALLED_UPLOAD_SECONDS", "_LINGER_SECONDS":
        monkeypatch.setattr(exchanges, limit, 0.3)
    async with connected() as (reader, writer):
        writer.write(sent)
        assert (b"stalled" in await reader.read()) == sent.endswith(b"whol")


@on_uvloop
async def test_a_client_that_stops_reading_is_hung_up_on(monkeypatch):
    monkeypatch.setattr(exchanges, "STALLED_ANSWER_SECONDS", 0.1)
    is_open = asyncio.get_running_loop().create_future()

    async def flood(http):
        await http.send(HTTPStatus.OK, [bytes(100 << 20)])
        is_open.set_result(http.is_open)

    async with connected(flood) as (_, writer):
        writer.write(request(b"/", b""))
        assert not await is_open


@on_uvloop
async def test_a_load_balancers_check_gets_no_body_and_is_closed():
    async with connected() as (reader, writer):
        writer.write(b"HEAD /refuse HTTP/1.0\r\n\r\n")
        assert (await reader.read()).endswith(b"Connection: close\r\n\r\n")


@pytest.mark.parametrize("is_admitted", [False, True])
@on_uvloop
async def test_a_cancelled_wait_leaves_the_gate_free(is_admitted):
    gate = Gate(1, 2)
    first, *places, last = [Place(gate, "", 2) for _ in range(4)]
    assert gate.admit_now(first)
    waits = [asyncio.create_task(gate.admit(place)) for place in places]
    await asyncio.sleep(0)
    if not is_admitted:
        waits[0].cancel()
    first.leave()
    waits[0].cancel()
    places[0].leave()
    await waits[1]
    assert gate.waiting == 0
    places[1].leave()
    assert gate.admit_now(last)


@on_uvloop
async def test_closing_one_connection_leaves_the_next_with_the_same_head_open():
    keeps = [True, False]

    async def answer(http):
        http.keeps_alive &= keeps.pop()
        await http.send(HTTPStatus.OK, [])

    for expected in b"close", b"keep-alive":
        async with connected(answer) as (reader, writer):
            writer.write(request(b"/now", b""))
            assert (await reader.readuntil(b"\r\n\r\n")).endswith(b"Connection: %b\r\n\r\n" % expected)
