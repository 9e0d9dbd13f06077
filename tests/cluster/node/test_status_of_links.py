"""`status` allows no failure that only a broken link or bucket would make fatal."""

import asyncio
import os
import signal
import subprocess
import sys
import tomllib
from contextlib import AsyncExitStack, contextmanager, suppress
from pathlib import Path

import msgspec
import psutil
import pytest
from operator_rig import eventually
from test_status import answer, shown

import hedgerow
from hedgerow.cli.status import _state
from hedgerow.cluster import local
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.node import admission, supervisor
from hedgerow.cluster.node.protocol import Supervisors
from hedgerow.cluster.node.reach import REACH, Prober
from hedgerow.cluster.node.status import NodeReport, Survey, spare_failures
from hedgerow.cluster.replicas.store import open_bucket, open_objects
from hedgerow.cluster.settings import config, setup
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.objects import object_name

sys.path.append(str(Path(__file__).parents[2] / "storage"))
from garage_server import GARAGE, _run, garage


def create(folder, names):
    pairs = zip(names, setup.reserve(folder, len(names)), strict=True)
    nodes = [{"name": name, "host": "127.0.0.1", "port": port, "data": name} for name, port in pairs]
    return setup.create(folder, {"cores": 1}, nodes)


def well(node):
    known = {"refs_serving": True, "same_file": True, "whole": True}
    return NodeReport(node.name, node.zone, True, index_position=0 if node.index else None, **known)


def spare_of(cluster, reports):
    return spare_failures(first_map(cluster), {it.name: it for it in reports})


def moved(cluster, name, role, port):
    """The cluster as a node sees it whose packets for that role go astray."""
    replace = msgspec.structs.replace
    nodes = [replace(it, ports=it.ports | {role: port}) if it.name == name else it for it in cluster.nodes]
    return replace(cluster, nodes=nodes)


@pytest.mark.parametrize("role", [None, *config.ROLES[1:]])
def test_one_closed_port_between_two_other_nodes_allows_no_failure(tmp_path, role):
    cluster, [closed] = create(tmp_path, "abc"), setup.reserve(tmp_path, 1)

    async def main():
        async with AsyncExitStack() as stack:
            for node in cluster.nodes:
                seen = moved(cluster, "b", role, closed) if node.name == "c" else cluster
                stack.push_async_callback((peers := Peers(seen, node)).close)
                for each in config.ROLES:
                    handlers = Prober(seen, node, peers, None).handlers()
                    stack.push_async_callback((await serve(cluster, node, each, handlers)).close)
            stack.push_async_callback((peers := Peers(cluster, node)).close)
            survey = Survey(cluster, peers)
            survey._report = lambda node: asyncio.sleep(0, well(node))
            async with survey._supervisors:
                return await survey.status()

    found = asyncio.run(main())
    assert [it.cannot_reach for it in found["nodes"]] == [[], [], [f"127.0.0.1:{closed}"] if role else []]
    assert found["spare_failures"] == (0 if role else 1)
    assert _state(msgspec.structs.asdict(found["nodes"][2])) == ("partly cut off" if role else "up")


def test_a_call_that_fails_once_is_no_broken_link(tmp_path):
    cluster, calls = create(tmp_path, "abc"), []

    class Stumbling:
        live = Peers(cluster, cluster.nodes[0]).live

        async def call(self, *_):
            calls.append(1)
            if len(calls) == 1:
                raise Unavailable("it closed the connection")

    handler = Prober(cluster, cluster.nodes[0], Stumbling(), None).handlers()[REACH.name]
    assert REACH.answer_in(asyncio.run(handler(msgspec.msgpack.encode([("b", "home")])))).closed == []
    assert len(calls) == 2


@pytest.mark.parametrize(
    "names, cut_off, down, expected",
    [("abc", "bc", "", 0), ("abcde", "b", "", 1), ("abcde", "b", "a", 0), ("abc", "c", "ab", -1)],
)
def test_broken_links_use_up_the_spare_failures_and_are_no_outage(tmp_path, names, cut_off, down, expected):
    cluster = create(tmp_path, names)
    reports = list(map(well, cluster.nodes))
    for report in reports:
        report.up, report.cannot_reach = report.name not in down, ["x:1"] * (report.name in cut_off)
    assert spare_of(cluster, reports) == expected


@contextmanager
def running(folder, name, table):
    create(folder, "abc")
    with (folder / setup.CLUSTER_FILE).open("a") as file:
        file.write(f"\n[{name}]\n" + setup.table(table))
    try:
        cluster = local.up(folder)
        store = hedgerow.connect(cluster["nodes"][0]["url"], cluster["token"], timeout=120)
        eventually(store.status, lambda it: it["spare_failures"] == 1)
        yield cluster, store
    finally:
        local.down(folder)


@pytest.mark.skipif(not GARAGE.exists(), reason="run scripts/fetch-garage.sh")
def test_a_node_that_loses_the_bucket_has_failed_and_lets_its_clients_go(tmp_path):
    with (
        garage(tmp_path) as ([table], [pid]),
        running(tmp_path, "s3", msgspec.to_builtins(table)) as (cluster, store),
    ):
        eventually(lambda: answer(cluster, "/health"), lambda it: it == 200)
        os.kill(pid, signal.SIGSTOP)
        found = eventually(store.status, lambda it: {_state(node) for node in it["nodes"]} == {"no bucket"})
        assert found["spare_failures"] == -2
        assert "a is waiting for the bucket" in shown(cluster)
        assert answer(cluster, "/health") == 503
        os.kill(pid, signal.SIGCONT)
        eventually(store.status, lambda it: it["spare_failures"] == 1)
        assert store.create_branch("main").import_rows({"id": ["a"], "payload": [bytes(100_000)]})


def restart(cluster_file, text, cluster):
    """Starts the last node with another file, in place of the one that runs."""
    os.kill(pid := cluster["nodes"][-1]["pid"], signal.SIGTERM)
    with suppress(psutil.NoSuchProcess):
        eventually(lambda: psutil.Process(pid).status() == psutil.STATUS_ZOMBIE)
    cluster_file.write_text(text)
    return [sys.executable, "-m", "hedgerow", "node", cluster_file, "c"]


@pytest.mark.skipif(not GARAGE.exists(), reason="run scripts/fetch-garage.sh")
def test_a_key_that_can_only_read_is_no_bucket(tmp_path):
    with garage(tmp_path) as ([table], _):
        key = tomllib.loads(Path(table.credentials).read_text())["access_key_id"]
        cluster = msgspec.structs.replace(create(tmp_path, "a"), s3=table)

        async def failure():
            me = cluster.nodes[0]
            handler = Prober(cluster, me, Peers(cluster, me), open_objects(cluster, me, None)).handlers()[
                REACH.name
            ]
            return REACH.answer_in(await handler(msgspec.msgpack.encode([]))).bucket

        assert asyncio.run(failure()) == ""
        _run(tmp_path / "garage0.toml", "bucket", "deny", "--write", "--key", key, "samples")
        assert "403" in asyncio.run(failure())


@pytest.mark.skipif(not GARAGE.exists(), reason="run scripts/fetch-garage.sh")
def test_a_node_with_another_prefix_is_refused_and_one_with_another_endpoint_is_named(tmp_path):
    with (
        garage(tmp_path) as ([table], _),
        running(tmp_path, "s3", msgspec.to_builtins(table)) as (cluster, store),
    ):
        text, other = (tmp_path / setup.CLUSTER_FILE).read_text(), tmp_path / "other.toml"
        command = restart(other, text.replace('prefix = "hedgerow"', 'prefix = "copy"'), cluster)
        refusal = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert refusal.returncode and "a keeps the objects in samples/hedgerow" in refusal.stderr

        other.write_text(text.replace(table.endpoint, table.endpoint + "/"))
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as node:
            try:
                found = eventually(store.status, lambda it: {_state(each) for each in it["nodes"]} == {"up"})
            finally:
                node.terminate()
        assert [it["same_file"] for it in found["nodes"]] == [True, True, False]
        assert found["spare_failures"] == 0


@pytest.mark.skipif(not GARAGE.exists(), reason="run scripts/fetch-garage.sh")
def test_a_node_that_starts_cut_off_does_not_serve_from_a_copy_of_the_bucket(tmp_path):
    import obstore

    with (
        garage(tmp_path) as ([table], _),
        running(tmp_path, "s3", msgspec.to_builtins(table)) as (cluster, store),
    ):
        store.create_branch("main")
        keys = tomllib.loads(Path(table.credentials).read_text())
        bucket = obstore.store.S3Store(
            table.bucket,
            config={"endpoint": table.endpoint, "region": table.region, **keys},
            client_options={"allow_http": True},
        )
        text = (tmp_path / setup.CLUSTER_FILE).read_text().replace('prefix = "hedgerow"', 'prefix = "copy"')
        command = restart(tmp_path / "other.toml", text, cluster)
        for item in bucket.list("hedgerow").collect():
            with suppress(FileNotFoundError):  # A stamp has replaced that mark.
                bucket.copy(item["path"], item["path"].replace("hedgerow", "copy", 1))
        supervisors, log = [node["pid"] for node in cluster["nodes"][:2]], tmp_path / "other.log"
        for pid in supervisors:
            os.kill(pid, signal.SIGSTOP)
        with log.open("w") as output, subprocess.Popen(command, stderr=output) as node:
            try:
                eventually(log.read_text, lambda it: "members keep the objects in samples/hedgerow" in it)
                assert store.branch("main").import_rows({"id": ["a"], "payload": [bytes(100_000)]})
                assert not [it for it in bucket.list("copy").collect() if it["size"] >= 100_000]
            finally:
                node.terminate()
                for pid in supervisors:
                    os.kill(pid, signal.SIGCONT)


@pytest.mark.skipif(not GARAGE.exists(), reason="run scripts/fetch-garage.sh")
@pytest.mark.parametrize("quota", [("--max-size", "1"), ("--max-objects", "1"), ("--max-size", "50000")])
def test_a_bucket_at_its_quota_is_no_bucket(tmp_path, quota):
    with garage(tmp_path) as ([table], _):
        cluster = msgspec.structs.replace(create(tmp_path, "a"), s3=table)
        Path((me := cluster.nodes[0]).data).mkdir(exist_ok=True)

        async def failure():
            handler = Prober(cluster, me, Peers(cluster, me), open_objects(cluster, me, None)).handlers()[
                REACH.name
            ]
            return REACH.answer_in(await handler(msgspec.msgpack.encode([]))).bucket

        async def is_refused():
            data = os.urandom(30_000)
            with suppress(Unavailable):
                await open_objects(cluster, me, None).put(object_name(1, data), data)
                return False
            return True

        assert not asyncio.run(is_refused()) and asyncio.run(failure()) == ""
        _run(tmp_path / "garage0.toml", "bucket", "set-quotas", *quota, "samples")
        eventually(lambda: asyncio.run(is_refused()))
        assert all("quota" in asyncio.run(failure()) for _ in range(2))
        _run(tmp_path / "garage0.toml", "bucket", "set-quotas", quota[0], "none", "samples")
        assert asyncio.run(failure()) == ""
        assert asyncio.run(open_bucket(cluster).marks()) == []


def test_of_two_nodes_that_start_together_with_other_buckets_one_is_refused(tmp_path, monkeypatch):
    async def admit(*arguments, compare=admission.compare_buckets):
        """Both listen before either asks, and both ask before either goes on."""
        await both.wait()
        with suppress(InvalidInput):
            await compare(*arguments)
            admitted.append(arguments)
        await both.wait()
        raise InvalidInput("it goes no further")

    async def start(node):
        table = config.S3(endpoint="http://127.0.0.1:1", bucket=node.name, credentials="unused")
        its = msgspec.structs.replace(cluster, s3=table)
        async with Supervisors(secrets.client_context()) as supervisors:
            with pytest.raises(InvalidInput, match="no further"):
                await supervisor._Supervisor(its, node, supervisors, []).run([], None)

    async def run():
        await asyncio.gather(*map(start, cluster.nodes[:2]))

    cluster, both, admitted = create(tmp_path, "abc"), asyncio.Barrier(2), []
    (secrets := Secrets(cluster.secrets)).certify(["127.0.0.1"])
    monkeypatch.setattr(admission, "compare_buckets", admit)
    asyncio.run(run())
    assert len(admitted) < 2
