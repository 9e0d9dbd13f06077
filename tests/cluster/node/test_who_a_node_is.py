"""The map decides which machine a node is, and where. No two nodes share a folder."""

import asyncio
import shutil
from itertools import permutations
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hedgerow import InvalidInput
from hedgerow.cluster.local import Local
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.cluster_file import entry_ids, first_map, machine_of
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.node import admission, map_copies, supervisor
from hedgerow.cluster.node.folder import Folder, FolderLock
from hedgerow.cluster.settings import config, secrets


def parse(folder, hosts, added=""):
    if not (folder / "secrets").exists():
        secrets.create(folder / "secrets", [])
    entries = [f'[[nodes]]\nhost = "{host}"\ndata = "d{at}"\n' for at, host in enumerate(hosts + added)]
    return config.parse("".join(entries) + 'serial = "0000000a"\n' * bool(added), folder)


def grown(folder, state="active"):
    cluster, first = parse(folder, "abc", "d"), first_map(parse(folder, "abc"))
    new = replace(machine_of(cluster.node("d")), state=state, zone="zone4")
    return cluster, replace(first, machines=(*first.machines, new), origin="ours")


@pytest.mark.parametrize("hosts", ["abxd", "abcx", "wxyz"])
def test_a_machine_with_no_name_keeps_its_folder_at_a_new_address(tmp_path, hosts):
    before, map = grown(tmp_path)
    for node in before.nodes:
        Folder(before, node).mark_joined()
        (tmp_path / node.data / "map").write_bytes(map_copies._sealed(map))
    after = parse(tmp_path, hosts[:3], hosts[3])
    for old, host in zip(before.nodes, hosts, strict=True):
        Folder(after, me := admission.own_entry(after, host)).take()
        assert (admission.identify(me, map).id, me.host) == (old.id, host)
        assert [it.host for it in LiveMap(after, me, map, None).nodes.values()] == list(hosts)
        (tmp_path / me.data / "map").unlink()
        assert admission.own_entry(after, host).id == old.id
        shutil.rmtree(me.data)
        moved = changes.moved(map, old.id, host, me.ports["front"])
        assert admission.identify(admission.own_entry(after, host), moved).id == old.id


@pytest.mark.parametrize("hosts", ["yxqd", "ayxd", "ypqd"])
def test_so_it_does_at_an_address_that_another_had_moved_to_before(tmp_path, hosts):
    before, map = grown(tmp_path)
    for node, host in zip(before.nodes[1:3], "xy", strict=True):
        map = changes.moved(map, node.id, host, node.ports["front"])
    after = parse(tmp_path, hosts[:3], hosts[3])
    for node, host in zip(before.nodes[:3], hosts, strict=False):
        Folder(before, node).mark_joined()
        (tmp_path / node.data / "map").write_bytes(map_copies._sealed(map))
        assert (me := admission.own_entry(after, host)).id == node.id
        if map.machine(node.id).host != host:
            assert [it.host for it in LiveMap(after, me, map, None).nodes.values()] == list(hosts)


def told(map, hosts):
    for machine, host in zip(map.machines, hosts, strict=True):
        map = changes.moved(map, machine.id, host, machine.port)
    return map


def joined(cluster, map):
    for node in cluster.nodes:
        (folder := Folder(cluster, node)).mark_joined()
        (folder.root / "map").write_bytes(map_copies._sealed(map))


@pytest.mark.parametrize("old", ["abcd", "abxd", "cbxd", "xbca", "bacd"])
def test_so_it_does_at_any_address_that_a_founder_has_given_back(tmp_path, old):
    before, map = grown(tmp_path)
    joined(before, map := told(map, old))
    ids = [it.id for it in map.machines]
    for hosts in ("".join(it) for it in permutations("abcdx", 4) if set(it) != set(old)):
        after = parse(tmp_path, hosts[:3], hosts[3])
        nodes = [admission.own_entry(after, host) for host in hosts]
        assert [it.id for it in nodes] == ids, hosts
        for entry, me in zip(after.nodes, nodes, strict=True):
            live = LiveMap(after, me, told(map, hosts), None)
            assert [it.host for it in live.nodes.values()] == list(hosts)
            emptied = replace(entry, data=str(tmp_path / "empty"))
            assert admission.placed(after, emptied, live.map).id == me.id, hosts


def test_so_it_does_at_the_address_of_a_retired_founder(tmp_path):
    before, map = grown(tmp_path)
    a, b, c, d = map.machines
    joined(before, map := replace(map, machines=(a, b, replace(c, state="retired"), d)))
    after = replace(cluster := parse(tmp_path, "cbx", "d"), nodes=[*cluster.nodes[:2], cluster.nodes[3]])
    assert admission.own_entry(after, "c").id == "a"
    assert entry_ids(after.nodes, changes.moved(map, "a", "c", a.port))["a"] == "c"


@pytest.mark.parametrize("hosts", ["abc", "bac"])
def test_a_copy_of_anothers_folder_is_refused_in_whatever_order_the_file_is(tmp_path, hosts):
    before, map = grown(tmp_path)
    joined(before, map)
    after = parse(tmp_path, hosts, "d")
    after = replace(after, nodes=[replace(it, data=before.nodes[0].data) for it in after.nodes])
    with pytest.raises(InvalidInput, match="the folder is another"):
        Folder(after, admission.own_entry(after, "b")).take()


def readdressed(folder):
    """All four have told the map of new addresses, and the first is retired."""
    cluster, map = grown(folder)
    for node, host in zip(cluster.nodes, "wxyz", strict=True):
        map = changes.moved(map, node.id, host, node.ports["front"])
    return replace(map, machines=(replace(map.machines[0], state="retired"), *map.machines[1:]))


@pytest.mark.parametrize("hosts", ["wxyz", "wxqz", "pqrs"])
def test_the_entry_of_a_retired_machine_passes_to_no_other(tmp_path, hosts):
    map, cluster = readdressed(tmp_path), parse(tmp_path, hosts[:3], hosts[3])
    me = replace(cluster.nodes[3], id=map.machines[3].id)
    assert [it.host for it in LiveMap(cluster, me, map, None).nodes.values()] == list(hosts[1:])


def test_a_command_lists_no_machine_twice_that_has_a_new_address(tmp_path):
    map = readdressed(tmp_path)
    entries = (f'[[nodes]]\nhost = "{host}"\n' for host in "wxy")
    (tmp_path / "cluster.toml").write_text('data = "/data"\n' + "".join(entries))
    (local := Local(tmp_path)).follow(map)
    assert [it.host for it in local.cluster.nodes] == list("xyz")


@pytest.mark.parametrize("state", ["active", "dead", "joining"])
def test_the_map_vouches_for_an_added_machine_whose_mark_and_map_were_deleted(tmp_path, state):
    cluster, map = grown(tmp_path, state)
    (tmp_path / "d3/journal").mkdir(parents=True)
    (tmp_path / "d3/journal/batches-00000001").touch()
    if state == "joining":
        with pytest.raises(InvalidInput, match="joins only with an empty folder"):
            admission.identify(cluster.node("d"), map)
    else:
        assert admission.identify(cluster.node("d"), map) == cluster.node("d")


def test_an_empty_folder_is_not_marked_with_the_id_of_a_retired_forerunner(tmp_path):
    cluster, map = grown(tmp_path, "retired")
    node = object.__new__(supervisor._Supervisor)
    node._me, node._live, node._founding = cluster.node("d"), SimpleNamespace(map=map), None
    node._folder = Folder(cluster, node._me)

    async def main():
        keeping = asyncio.create_task(node._keep_folder())
        await asyncio.sleep(0)
        keeping.cancel()

    asyncio.run(main())
    assert not node._folder.has_joined()


@pytest.mark.parametrize("state", ["active", "retiring"])
def test_an_empty_folder_is_the_successors_before_its_forerunner_has_retired(tmp_path, state):
    cluster, map = grown(tmp_path, state)
    *others, old = map.machines
    machines = *others, replace(old, name="d" + changes.REPLACED), replace(old, id="d+new", state="active")
    node = object.__new__(supervisor._Supervisor)
    node._cluster, node._me, node._founding = cluster, cluster.node("d"), None
    node._live, node._folder = SimpleNamespace(map=replace(map, machines=machines)), Folder(cluster, node._me)

    async def main():
        tasks = [asyncio.create_task(it) for it in (node._keep_folder(), node._await_other_identity())]
        await asyncio.sleep(0)
        tasks[0].cancel()
        return tasks[1].result()

    assert asyncio.run(main()).id == "d+new"
    assert not node._folder.has_joined()


def test_a_second_node_is_refused_the_folder_until_the_first_has_ended(tmp_path):
    with FolderLock(tmp_path), pytest.raises(InvalidInput, match="another node is running"):
        FolderLock(tmp_path)
    with FolderLock(tmp_path) as first:
        (tmp_path / "lock").unlink()
        with FolderLock(tmp_path), pytest.raises(InvalidInput, match="another node is running"):
            asyncio.run(first.keep())


def started(cluster, host, map, marks):
    """`marks` has the folder of the node at each host, if that answers."""

    async def status(node):
        return SimpleNamespace(marked=marks[node.host]) if node.host in marks else None

    me = admission.own_entry(cluster, host)
    me = asyncio.run(admission.exchanged(cluster, me, map, SimpleNamespace(status=status)))
    Folder(cluster, me).take()
    return me


@pytest.mark.parametrize("hosts", ["bacd", "bcad", "cbad"])
def test_founders_with_no_name_may_exchange_their_first_addresses(tmp_path, hosts):
    before, map = grown(tmp_path)
    joined(before, map)
    after, ids = parse(tmp_path, hosts[:3], "d"), [it.id for it in map.machines]
    for id, host in zip(ids, hosts, strict=True):
        assert (me := started(after, host, map, dict(zip(hosts, ids, strict=True)))).id == id
        for known in [told(map, hosts), map][: 1 + (id[0] != host)]:
            assert [it.host for it in LiveMap(after, me, known, None).nodes.values()] == list(hosts)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two of them take a wrong reading of the file")
def test_and_so_they_may_a_second_time(tmp_path):
    before, map = grown(tmp_path)
    joined(before, map)
    after, ids, map = parse(tmp_path, "cba", "d"), [it.id for it in map.machines], told(map, "bcad")
    for host in "cbad":
        me = started(after, host, map, dict(zip("cbad", ids, strict=True)))
        assert [it.host for it in LiveMap(after, me, map, None).nodes.values()] == list("cbad")


@pytest.mark.parametrize("marks", [{"a": "a"}, {"a": None}, {}])
def test_but_only_if_the_node_at_the_old_address_has_anothers_folder(tmp_path, monkeypatch, marks):
    monkeypatch.setattr(admission, "_EXCHANGE_SECONDS", 0)
    before, map = grown(tmp_path)
    joined(before, map)
    with pytest.raises(InvalidInput, match="the folder is another"):
        started(parse(tmp_path, "bac", "d"), "b", map, marks)
