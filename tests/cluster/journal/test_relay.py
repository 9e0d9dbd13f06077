"""A relayed call gets the answer that it would get alone, whatever befalls the relay or the leader."""

import asyncio
import itertools
import math
import signal
from types import SimpleNamespace

import pytest
from refs_rig import eventually, with_rig

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.journal import relay
from hedgerow.cluster.journal.homes import ClusterCommitter
from hedgerow.cluster.journal.relay import Relay, RelayedRefs
from hedgerow.engine.data.segment_log import Fence
from hedgerow.errors import Unavailable
from hedgerow.format.segment import Segment
from hedgerow.storage.refs import REIGN, scan_prefix


async def front_and_home(rig):
    """On a node that does not lead. The home's `sent` has the calls or keys in each of its messages to the leader."""
    await rig.serve()
    await rig.write()
    me = rig.cluster.node(min(set(rig.names) - {await rig.leader()}))
    upstream, sent = rig.connect(me.name), []

    async def call(method, calls, attempts):
        sent.append(len(calls))
        return await upstream.call(method, calls, attempts)

    listener = await serve(rig.cluster, me, "home", {}, prompts=Relay(SimpleNamespace(call=call)).prompts())
    peers = Peers(rig.cluster, me)
    rig.push_async_callback(listener.close)
    rig.push_async_callback(peers.close)
    return RelayedRefs(rig.cluster, peers, me), SimpleNamespace(sent=sent, close=listener.close)


@with_rig("abc")
async def test_calls_share_messages_and_keep_their_own_answers(rig):
    refs, home = await front_and_home(rig)
    refs._busy_until = refs._sample_at = math.inf
    keys = [f"r/{number}" for number in range(600)]
    stranger = ClusterCommitter(refs, SimpleNamespace(incarnation="theirs"))
    segment = Segment("", 1, None, ("id",), 0, b"", 0, 0, 0, b"", b"")

    refusal, *revisions = await asyncio.gather(
        stranger.append(segment, Fence(1, 1)),
        *(refs.commit({key: at % 3}, {key: key.encode()}) for at, key in enumerate(keys)),
        return_exceptions=True,
    )
    found = await asyncio.gather(*(refs.get(key, *[REIGN] * (at % 2)) for at, key in enumerate(keys)))

    assert isinstance(refusal, Unavailable) and "restored or replaced" in str(refusal)
    assert [revision is None for revision in revisions] == [at % 3 > 0 for at in range(len(keys))]
    assert [each[0] for each in found] == [
        at and (k.encode(), at) for k, at in zip(keys, revisions, strict=True)
    ]
    assert [len(each) for each in found] == [1, 2] * 300 and all(each[1].revision for each in found[1::2])
    assert sum(home.sent) > 1201 and len(home.sent) < 120 and max(home.sent) <= 257


@with_rig("abc")
async def test_a_front_uses_it_only_for_small_calls_while_the_journal_is_busy(rig, monkeypatch):
    refs, home = await front_and_home(rig)
    clock = SimpleNamespace(seconds=1.0)
    monkeypatch.setattr(relay, "monotonic", lambda: clock.seconds)
    monkeypatch.setattr(relay, "BUSY_TRANSACTIONS_A_SECOND", 20)

    async def relayed_in_a_second(commits, value=b""):
        clock.seconds += 1
        home.sent.clear()
        for _ in range(commits):
            assert await refs.commit({}, {"r": value})
        return sum(home.sent)

    assert [await relayed_in_a_second(count) for count in (5, 25, 25)] == [0, 0, 24]
    assert await relayed_in_a_second(2, bytes(20_000)) == 0
    assert [await relayed_in_a_second(3) for _ in range(2)] == [2, 0]


@pytest.mark.parametrize("fault", ["the leader is killed", "the leader is paused", "the home ends"])
@with_rig("abc")
async def test_no_commit_is_lost_or_sent_twice_when(rig, fault):
    refs, home = await front_and_home(rig)
    refs._busy_until = refs._sample_at = math.inf
    leader, numbers, given = await rig.leader(), itertools.count(), {}

    async def write():
        while len(given) < 600:
            key = f"r/{next(numbers)}"
            try:
                given[key] = b"", await refs.commit({key: 0}, {key: b""})
            except Unavailable:
                await asyncio.sleep(0.01)

    writing = asyncio.gather(*(write() for _ in range(8)))
    while len(given) < 100:
        await asyncio.sleep(0)
    if fault == "the home ends":
        await home.close()
    else:
        rig.signal(leader, signal.SIGKILL if "killed" in fault else signal.SIGSTOP)
    await eventually(lambda: asyncio.sleep(0, writing.done()))
    await writing

    assert sum(home.sent) >= 100
    assert given.items() <= dict(await scan_prefix(refs, "r/")).items()
