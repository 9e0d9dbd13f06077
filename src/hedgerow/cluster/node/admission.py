"""Which machine of the map a node is, and whether it may run as that one."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from hedgerow.cluster.map.cluster_file import by_id
from hedgerow.cluster.map.record import Machine, Map
from hedgerow.cluster.node.folder import marked_id
from hedgerow.cluster.node.map_copies import saved_map
from hedgerow.cluster.node.protocol import Supervisors
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.setup import require_own_host
from hedgerow.errors import InvalidInput

_ATTEMPTS = 3
_EXCHANGE_SECONDS, _POLL_SECONDS = 60, 0.5


def own_entry(cluster: Cluster, name: str) -> Node:
    """This node, by the cluster file and its folder's mark. The file may have been copied before this machine was
    added, or put in another's place."""
    me = _unlisted(cluster, name) or cluster.node(name)
    marked, saved = marked_id(me), saved_map(me)
    if marked and marked.startswith(f"{name}+") and (not me.serial or (saved and saved.machine(me.id))):
        return replace(me, id=marked)
    if saved:
        return placed(cluster, me, saved)
    if marked and _may_have_moved(me) and all(it.id != marked for it in cluster.nodes):
        return replace(me, id=marked, name=marked.partition("+")[0])
    return me


def placed(cluster: Cluster, me: Node, map: Map, is_no_copy: bool = False) -> Node:
    """The machine that its entry stands for, if the folder's mark or the address in the map bears that out."""
    if marked := marked_id(me):
        machines = [it for it in map.machines if it.id == marked]
        found = by_id(cluster.nodes, map, replace(me, id=marked), is_no_copy)
    else:
        machines = [it for it in _moved_here(me, map) if it.serial == me.serial]
        found = by_id(cluster.nodes, map)
    for it in machines:
        if it.id != me.id and it.id in found and found[it.id].address("front") == me.address("front"):
            return replace(me, id=it.id, name=it.name)
    return me


async def exchanged(cluster: Cluster, me: Node, map: Map, supervisors: Supervisors) -> Node:
    """The machine that this node is, if founders with no names have taken each other's addresses.

    It would look the same if this node had a copy of another's folder. Only the node at the old address can tell: after
    an exchange, it has another folder too.
    """
    if not _may_have_moved(me) or (moved := placed(cluster, me, map, is_no_copy=True)) == me:
        return me
    there = by_id(cluster.nodes, map).get(moved.id)
    with suppress(TimeoutError):
        async with asyncio.timeout(_EXCHANGE_SECONDS):
            while there:
                if status := await supervisors.status(there):
                    return me if status.marked in (None, moved.id) else moved
                await asyncio.sleep(_POLL_SECONDS)
    return me


def needs_map(me: Node) -> bool:
    """Whether only the map can vouch for its folder."""
    return is_unproven(me) or _may_have_moved(me)


def _may_have_moved(me: Node) -> bool:
    marked = marked_id(me)
    return bool(marked and marked != me.id and me.name == me.host and marked.partition("+")[2] == me.serial)


def _unlisted(cluster: Cluster, name: str) -> Node | None:
    with suppress(InvalidInput):
        if cluster.unlisted and all(name not in (it.name, it.host) for it in cluster.nodes):
            require_own_host(name)
            return replace(cluster.unlisted, name=name, host=name, id=name)
    return None


def identify(me: Node, map: Map) -> Node:
    """A node with an empty folder is whichever machine has its name and address. Raises if it must not run."""
    named = map.named(me.name) or next(_moved_here(me, map), None)
    if (
        named
        and named.id != me.id
        and not marked_id(me)
        and (map.machine(me.id) or named.id.endswith(me.serial))
    ):
        if (named.host, named.port) != (me.host, me.ports["front"]):
            raise InvalidInput(f"{me.name} is another machine now, at {named.host}, port {named.port}")
        me = replace(me, id=named.id, name=named.name)
    if (machine := map.machine(me.id)) and machine.state == "retired":
        raise InvalidInput(f"{me.name} has been retired. To add it again, empty {me.data} first")
    if is_unproven(me) and (not machine or machine.state == "joining" or not map.version):
        raise InvalidInput(
            f"{me.name} is a new machine, and joins only with an empty folder, unlike {me.data}"
        )
    return me


def is_unproven(me: Node) -> bool:
    """Whether it is an added machine whose folder has data, and nothing that says whose."""
    saved = saved_map(me)
    return bool(me.serial and not marked_id(me) and not (saved and saved.machine(me.id)) and _has_data(me))


def _moved_here(me: Node, map: Map) -> Iterator[Machine]:
    """The machines at this node's address. An entry with no name of its own stands for whichever machine has that."""
    return (it for it in map.machines if it.stays and (it.host, it.port) == (me.name, me.ports["front"]))


def _has_data(me: Node) -> bool:
    return any(path.is_file() for part in ("objects", "journal") for path in Path(me.data, part).rglob("*"))


async def compare_buckets(cluster: Cluster, others: Sequence[Node], supervisors: Supervisors) -> None:
    """Raise if another node keeps the objects in another bucket. A copy of the bucket has its marks, and so would pass
    every other check.

    Silent nodes are asked again, since a busy one may miss the first call.
    """
    if not (ours := cluster.bucket()):
        return
    for _ in range(_ATTEMPTS):
        statuses = await supervisors.statuses(others)
        for status in filter(None, statuses):
            if status.bucket not in (None, ours):
                raise InvalidInput(
                    f"{status.name} keeps the objects in {status.bucket}, but this file says {ours}. "
                    "To move them, stop every node first"
                )
        others = [node for node, status in zip(others, statuses, strict=True) if not status]
