import asyncio
import contextlib
import operator
import os
import re
import socket
import struct
import time
from collections import Counter
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from replica_rig import eventually, with_rig

from hedgerow.cluster.calls import serving
from hedgerow.cluster.calls.frames import Kind, Traffic, Waits, greeting, traffic_of, waits
from hedgerow.cluster.calls.link import PING_SECONDS, QUIET_SECONDS, Declined, Link
from hedgerow.cluster.calls.peers import ranked
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import Unavailable
from hedgerow.storage.hedging import Hedging, first_answer
from hedgerow.storage.objects import Absent


async def echo(body):
    return memoryview(body)


def failing(error):
    async def handler(_):
        raise error

    return handler


@pytest.mark.parametrize("tls", [False, True])
@with_rig
async def test_bodies_of_any_size_make_the_round_trip(rig, tls):
    rig.describe("a", tls=tls)
    await rig.start(keeper=False, work=echo)
    for size in 0, 100, 20 << 20:
        body = rig.random.randbytes(size)
        assert await rig.peers.call(rig.cluster.node("a"), "blobs", "work", memoryview(body)) == body


@pytest.mark.parametrize(
    "error, seen",
    [
        (Absent("why"), Absent),
        (Declined("why"), Declined),
        (Unavailable("why"), Unavailable),
        (KeyError("why"), Unavailable),
    ],
)
@with_rig
async def test_failures_reach_the_caller(rig, error, seen):
    rig.describe("a")
    await rig.start(keeper=False, work=failing(error))
    with pytest.raises(Unavailable, match="why") as caught:
        await rig.peers.call(rig.cluster.node("a"), "blobs", "work", b"")
    assert type(caught.value) is seen
    assert not rig.peers.is_suspect(rig.cluster.node("a"), "blobs")


@with_rig
async def test_only_the_peer_secret_opens_the_port(rig):
    served = []

    async def work(body):
        served.append(body)
        return body

    rig.describe("a")
    await rig.start(keeper=False, work=work)
    node = rig.cluster.node("a")
    token = Secrets(rig.cluster.secrets).admin_token
    for secret in "", token:
        link = Link(node, "blobs", secret, None)
        with pytest.raises(Unavailable):
            await link.call("work", b"x")
        await link.close()

    def frame(kind, body, method=b""):
        return struct.pack("<IIBB", len(body), 0, kind, len(method)) + method + body

    async def first_byte_of_answer(sent):
        reader, writer = await asyncio.open_connection(node.host, node.ports["blobs"])
        writer.write(sent)
        with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
            return await reader.read(1)

    right, call = greeting(Secrets(rig.cluster.secrets).peer_secret + "a"), frame(Kind.CALL, b"x", b"work")
    for sent in (
        f"POST /work HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode(),
        call,
        frame(Kind.PING, b"") + call,
        *(frame(Kind.HELLO, wrong) + call for wrong in (b"", token.encode(), right[:-1], right + b"x")),
    ):
        assert not await first_byte_of_answer(sent)
    assert await first_byte_of_answer(frame(Kind.HELLO, right))
    assert await rig.peers.call(node, "blobs", "work", b"allowed") == b"allowed"
    assert served == [b"allowed"]


@with_rig
async def test_a_machine_to_which_the_addresses_of_others_lead_counts_once(rig):
    rig.describe("a b c")
    await rig.start("a", keeper=False)
    a, b, _ = map(rig.peers.live.node, "abc")
    b.ports.update(a.ports)
    with pytest.raises(Unavailable, match="too few zones"):
        await rig.fill(1)


@with_rig
async def test_neither_a_slow_call_nor_our_own_stall_is_blamed_on_the_peer(rig):
    async def slow(body):
        for _ in range(2):
            await asyncio.sleep(QUIET_SECONDS + 0.1)
            time.sleep(PING_SECONDS + 0.1)
        await asyncio.sleep(QUIET_SECONDS + PING_SECONDS + 0.3)
        return body

    rig.describe("a")
    await rig.start(keeper=False, work=slow)
    assert await rig.peers.call(rig.cluster.node("a"), "blobs", "work", b"late") == b"late"


@with_rig
async def test_a_silent_peer_is_suspect_until_it_answers(rig):
    rig.describe("a b")
    a, b = rig.cluster.nodes
    await rig.start("b", keeper=False, work=echo)
    with socket.create_server((a.host, a.ports["blobs"]), reuse_port=True):
        with pytest.raises(Unavailable, match="does not answer"):
            await rig.peers.call(a, "blobs", "work", b"")
        assert rig.peers.healthy_first([a, b], "blobs") == [b, a]
        assert await rig.peers.first([a, b], "blobs", "work", b"x", None) == b"x"
    await rig.start("a", keeper=False)

    async def trusted():
        return not rig.peers.is_suspect(a, "blobs")

    await eventually(trusted)


@with_rig
async def test_a_home_that_falls_silent_between_calls_is_suspect_before_the_next(rig):
    rig.describe("a")
    await rig.start(keeper=False, work=echo)
    node = rig.cluster.node("a")
    secret = Secrets(rig.cluster.secrets).peer_secret + node.id
    as_home = SimpleNamespace(name="a", host=node.host, ports={"home": node.ports["blobs"]})
    home, blobs = Link(as_home, "home", secret, None), Link(node, "blobs", secret, None)
    for link in home, blobs:
        await link.call("work", b"")
    await asyncio.sleep(QUIET_SECONDS + PING_SECONDS + 0.3)
    assert not home.suspect
    await home.call("work", b"")
    with patch.object(serving._Caller, "send"):
        await eventually(lambda: asyncio.sleep(0, home.suspect))
        assert not blobs.suspect
    await eventually(lambda: asyncio.sleep(0, not home.suspect))
    for link in home, blobs:
        await link.close()


@with_rig
async def test_first_moves_past_dead_failing_and_stuck_nodes(rig):
    rig.describe("a b c d")
    await rig.start("b", keeper=False, work=failing(Unavailable("busy")))
    await rig.start("c", keeper=False, work=lambda _: asyncio.Event().wait())
    await rig.start("d", keeper=False, work=echo)
    assert await rig.peers.first(rig.cluster.nodes, "blobs", "work", b"x", 0.01) == b"x"
    for hedge_after in None, 0.01:
        with pytest.raises(Unavailable):
            await rig.peers.first(rig.cluster.nodes[:2], "blobs", "work", b"x", hedge_after)


@with_rig
async def test_ranking_is_even_and_stable(rig):
    rig.describe("a b c d")
    nodes = rig.cluster.nodes
    orders = {str(key): ranked(str(key), nodes) for key in range(4000)}
    assert all(900 < count < 1100 for count in Counter(order[0].name for order in orders.values()).values())
    for key, order in orders.items():
        assert ranked(key, nodes[:0:-1]) == [node for node in order if node != nodes[0]]


def test_racing_stops_while_many_calls_are_slow_and_then_resumes():
    async def work():
        hedging = Hedging()

        async def slow():
            for _ in range(20):
                await asyncio.sleep(0)
            return "waited"

        async def other():
            return "raced"

        async def fail():
            raise Unavailable("it is down")

        async def raced(*attempts):
            answer = await first_answer(attempts, hedging.delay(0))
            hedging.note(was_slow=attempts[0] is slow)
            return answer

        answers = [await raced(slow, other) for _ in range(300)]
        assert set(answers[:100]) == {"raced"} and answers[200:].count("raced") <= 10
        while hedging.has_credit():
            hedging.note(was_slow=True)
        assert await raced(fail, other) == "raced"
        for _ in range(20):
            await raced(other)
        assert await raced(slow, other) == "raced"

    asyncio.run(work())


@with_rig
async def test_a_body_in_parts_arrives_joined(rig):
    async def halves(body):
        return [body[:5], memoryview(body)[5:]]

    rig.describe("a")
    await rig.start(keeper=False, work=halves)
    for sizes in [], [0], [3, 0, 4], [40, 3 << 20, 1, 100_000]:
        parts = [rig.random.randbytes(size) for size in sizes]
        assert await rig.peers.call(rig.cluster.node("a"), "blobs", "work", parts) == b"".join(parts)


@with_rig
async def test_traffic_is_counted_where_another_process_can_read_it(rig):
    rig.describe("a")
    await rig.start(keeper=False, work=echo)
    call = partial(rig.peers.start, rig.cluster.node("a"), "blobs", "work", bytes(100))
    await call()
    before = traffic_of(os.getpid())
    await asyncio.gather(call(), call(), call())
    counted = Traffic(*map(operator.sub, traffic_of(os.getpid()), before))
    assert counted == Traffic(sends=2, messages=6, calls=3, bytes=3 * 114 + 3 * 110)


@with_rig
async def test_a_request_learns_where_it_waited(rig):
    rig.describe("a b")
    await rig.start("a", keeper=False, work=lambda body: asyncio.sleep(0.2, body), quick=echo)
    a, b = rig.cluster.nodes
    waits.set(mine := Waits())
    await rig.peers.first([b, a], "blobs", "quick", b"", 10)
    await rig.peers.call(a, "blobs", "work", b"")
    assert re.search(r"blobs work \S+ s in 1 \(longest \S+ s, on a\)", str(mine))
    assert re.search(r"blobs quick \S+ s in 2", str(mine))
