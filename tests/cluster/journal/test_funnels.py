"""Calls go through a funnel only under load, and around one that fails."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pyarrow as pa
import pytest
from refs_rig import eventually, with_rig

import hedgerow
from hedgerow.cluster import local
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.journal import JournalRefs, funnels
from hedgerow.cluster.settings.config import parse
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import Entry

CROWDED = """
import pathlib
from hedgerow.cluster.journal import funnels, service
from hedgerow.cluster.node import supervisor

def note(owner, name, counts=lambda _: True):
    def noting(self, *arguments, plain=getattr(owner, name)):
        if counts(self):
            pathlib.Path(__file__).with_name(f"used-{name}").touch()
        return plain(self, *arguments)
    setattr(owner, name, noting)

note(funnels.Funnel, "_forward")
note(service.FollowerRefs, "_table", lambda refs: not refs._member.is_serving)
funnels.CROWD, funnels._WINDOW_SECONDS = 0, 0.05
supervisor.run_node.__defaults__ = (lambda node: ["front", "blobs", "index", "home", "keeper"],)
"""


def cluster_of(machines, cores, tmp_path):
    nodes = "".join(f'[[nodes]]\nhost = "10.0.0.{number + 1}"\n' for number in range(machines))
    return parse(f"zones = 3\ncores = {cores}\n{nodes}", tmp_path)


@pytest.mark.parametrize("machines, cores, count", [(3, 12, 0), (3, 64, 1), (12, 4, 2), (63, 2, 4)])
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
    for rate, used in (100, 0), (5000, 12), (100, 0):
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

    listener = await serve(rig.cluster, me, "home", {}, prompts=funnels.Funnel(rig.cluster, call).prompts())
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


def test_a_large_cluster_answers_rightly_through_funnels_and_followers(tmp_path):
    """Its file claims many cores, and its supervisors start the processes of one."""
    local.up(tmp_path, 3, cores=1)
    local.down(tmp_path)
    file = tmp_path / "cluster.toml"
    file.write_text(file.read_text().replace("cores = 1", "cores = 16"))
    (tmp_path / "sitecustomize.py").write_text(CROWDED)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path))
        try:
            described = local.up(tmp_path)
            store = hedgerow.connect(described["url"], described["token"])
            store.create_branch("main")

            def cycle(number):
                rows = pa.table({"id": [f"own{number}", f"shared{number // 4}"]})
                store.create_branch(f"b{number}", source="main").import_rows(rows)
                return store.merge(f"b{number}", into="main").added

            with ThreadPoolExecutor(4) as pool:
                assert sum(pool.map(cycle, range(200))) == store.snapshot("main").count() == 250
        finally:
            local.down(tmp_path)
    assert {path.name for path in tmp_path.glob("used-*")} == {"used-_forward", "used-_table"}
