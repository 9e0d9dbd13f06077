"""What one call learns of a machine spares the next from waiting for it."""

import asyncio

import pytest

from hedgerow.cluster.calls.delays import Delay
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing.holders import Holders
from hedgerow.cluster.indexing.protocol import Part
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.replicas.load import Load
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.settings import setup


def test_a_silent_journal_puts_its_machine_last_for_every_role_until_it_is_heard(tmp_path):
    nodes = [
        {"name": n, "host": "127.0.0.1", "port": 7400 + 10 * at, "data": n} for at, n in enumerate("abc")
    ]
    cluster = setup.create(tmp_path, {"cores": 1}, nodes)
    a, b, me = cluster.nodes

    async def main():
        peers = Peers(cluster, me)
        refs, holders, load = JournalRefs(cluster, peers), Holders(peers), Load(Placement(cluster), me, peers)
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
