"""What one call learns of a machine spares the next from waiting for it."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest
from world import SimulatedLoop

from hedgerow.cluster.calls.peers import Delay, Peers
from hedgerow.cluster.indexing.holders import Ask, Holders
from hedgerow.cluster.indexing.protocol import Part
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.replicas.placement import Load
from hedgerow.cluster.settings import setup
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Absent


def test_a_silent_journal_puts_its_machine_last_for_every_role_until_it_is_heard(tmp_path):
    nodes = [
        {"name": n, "host": "127.0.0.1", "port": 7400 + 10 * at, "data": n} for at, n in enumerate("abc")
    ]
    cluster = setup.create(tmp_path, {"cores": 1}, nodes)
    a, b, me = cluster.nodes

    async def main():
        peers = Peers(cluster, me)
        refs, holders, load = JournalRefs(cluster, peers), Holders(peers), Load(peers)
        refs._leader, link, part = a, peers._link(a, "journal", b""), Part(1, (a, b))
        link.give_up("does not answer")
        assert refs._leader is None
        assert list(holders.in_order(part)) == [b, a]
        assert load.expected_seconds(a, 0) > 100 * load.expected_seconds(b, 0)
        link.hear()
        assert list(holders.in_order(part)) == [a, b]
        assert load.expected_seconds(a, 0) == load.expected_seconds(b, 0)
        await peers.close()

    asyncio.run(main())


def test_a_delay_counts_the_silence_of_calls_under_way_and_then_fades():
    delay = Delay()
    delay.begin(100)
    delay.begin(101)
    assert delay.expected(102) == 2
    for _ in range(2):
        delay.end(102, 2, is_peak=True)
    assert delay.expected(104) == pytest.approx(1)


def asked_of(behaviours, times):
    """The requests that each holder of a part gets, if they answer, refuse or take a while in these ways."""
    requests = Counter()

    async def call(_, node, request):
        requests[node.name, request] += 1
        await asyncio.sleep(1 if behaviours[node.name] == "slow" else 0.001)
        if behaviours[node.name] == "refuses":
            raise Unavailable("the index is catching up")
        if behaviours[node.name] == "deaf" and request == "plain":
            raise Absent("it has not heard those claims")
        return "answer"

    async def main():
        holders = Holders(SimpleNamespace(is_suspect=lambda *_: False))
        method = SimpleNamespace(call=call, start=lambda *args: asyncio.create_task(call(*args)), answer=str)
        part = Part(1, tuple(SimpleNamespace(name=name) for name in behaviours))
        for _ in range(times):
            assert await holders.ask(method, [Ask(part, lambda _: "plain", lambda: "in full")]) == ["answer"]

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        runner.run(main())
    return requests


def test_a_holder_that_stands_in_is_sent_claims_only_if_it_lacks_them():
    assert asked_of({"a": "refuses", "b": "answers"}, 1) == {("a", "plain"): 1, ("b", "plain"): 1}
    assert asked_of({"a": "refuses", "b": "deaf"}, 1)["b", "in full"] == 1


def test_questions_are_not_asked_twice_for_long_while_all_holders_are_slow():
    assert 1100 <= asked_of({"a": "slow", "b": "slow"}, 1000).total() <= 1120
