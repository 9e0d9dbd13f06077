"""Calls go through a funnel only under load, and around one that fails."""

import asyncio
from types import SimpleNamespace

import pytest
from refs_rig import eventually, with_rig

from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.config import parse
from hedgerow.cluster.journal import JournalRefs, funnels
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import Entry


def cluster_of(machines, cores, tmp_path):
    nodes = "".join(f'[[nodes]]\nhost = "10.0.0.{number + 1}"\n' for number in range(machines))
    return parse(f"zones = 3\ncores = {cores}\n{nodes}", tmp_path)


@pytest.mark.parametrize("machines, cores, count", [(3, 4, 0), (3, 64, 1), (12, 4, 1), (63, 2, 3)])
def test_a_zone_has_funnels_by_its_cores_and_spares_its_member(machines, cores, count, tmp_path):
    chosen = funnels.funnels_of(cluster_of(machines, cores, tmp_path), "zone1")
    assert len(chosen) == count
    assert machines == 3 or not any(node.refs for node in chosen)


def test_a_route_follows_the_rate_of_the_whole_cluster(tmp_path, monkeypatch):
    now = 100.0
    monkeypatch.setattr(funnels, "monotonic", lambda: now)
    cluster = cluster_of(63, 2, tmp_path)
    peers = SimpleNamespace(is_suspect=lambda *_: False)
    routes, revision = [funnels.Route(cluster, node, peers) for node in cluster.nodes], 10**6
    for rate, used in (100, 0), (5000, 9), (100, 0):
        for _ in range(4):
            now, revision = now + 1, revision + rate
            for route in routes:
                route.see(revision)
        assert len({route.funnel() for route in routes} - {None}) == used


@with_rig("abc")
async def test_calls_share_a_funnel_and_go_around_one_that_fails(rig):
    await rig.serve()
    me, carried, is_broken = rig.cluster.node("a"), [], False

    async def call(method, body):
        carried.append(method)
        if is_broken:
            raise Unavailable("it cannot reach the leader")
        return await rig.refs.call_directly(method, body)

    listener = await serve(rig.cluster, me, "home", {}, prompts=funnels.Funnel(call).prompts())
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(funnels, "_LEAST_CORES", 1)
        patch.setattr(funnels, "CROWD", 0)
        refs = JournalRefs(rig.cluster, rig.peers, me)

        async def is_funnelled():
            carried.clear()
            await refs.commit({}, {"x": b""})
            return carried

        await eventually(is_funnelled)
        revisions = await asyncio.gather(
            *(refs.commit({f"k{n % 25}": 0}, {f"k{n % 25}": b"v"}) for n in range(50))
        )
        assert len(set(revisions) - {None}) == 25 == revisions.count(None)
        assert await refs.get("k0") == [Entry(b"v", revisions[0] or revisions[25])]

        await eventually(is_funnelled)
        is_broken = True
        with pytest.raises(Unavailable):  # It may have been applied, so it is not sent again.
            await refs.commit({}, {"x": b""})
        assert await refs.commit({}, {"x": b"around"})

        is_broken = False
        await eventually(is_funnelled)
        await listener.close()
        assert (await refs.get("k1"))[0].value == b"v"
