"""What an operator can do when the nodes will not go on by themselves."""

import asyncio
from collections.abc import AsyncIterator, Callable, Collection
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from time import monotonic

from hedgerow.cluster import journal
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.node.folder import Permit
from hedgerow.cluster.node.map_copies import connect, learn_from_others
from hedgerow.cluster.node.protocol import Status, Supervisors, Waiver
from hedgerow.cluster.settings.config import Cluster, Node, majority
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import InvalidInput, Unavailable

_POLL_S = 0.2
_TIMEOUT_S = 10.0
_START_S = 120.0
"""For a journal's process that waits for nothing but its machine, and the reading of its files."""


@asynccontextmanager
async def connected(cluster: Cluster) -> AsyncIterator[tuple[Peers, journal.JournalRefs, Supervisors]]:
    """From outside the cluster, with the newest map that any node has."""
    peers, refs = connect(cluster, cluster.nodes[0])
    try:
        async with Supervisors(Secrets(cluster.secrets).client_context(), _TIMEOUT_S) as supervisors:
            await learn_from_others(cluster, peers.live, supervisors)
            if not peers.live.map.machines:
                raise Unavailable("no node of the cluster answers")
            yield peers, refs, supervisors
    finally:
        await peers.close()


async def found(cluster: Cluster, say: Callable[[str], None]) -> None:
    """Let a new cluster's empty members found it without a permit. It waits for them to start, however long."""
    secrets, members = Secrets(cluster.secrets), cluster.members()
    permit = Permit(secrets, Path(cluster.nodes[0].data))
    if cluster.founded or permit.was_used():
        raise _founded_before("the cluster file" if cluster.founded else str(secrets.founded_path))
    has_asked, said = False, None
    async with Supervisors(secrets.client_context(), _TIMEOUT_S) as supervisors:
        while True:
            statuses = dict(zip(cluster.nodes, await supervisors.statuses(cluster.nodes), strict=True))
            if has_asked and any(it and it.joined for it in statuses.values()):
                break
            if not has_asked and (old := [node for node, it in statuses.items() if it and not _is_new(it)]):
                raise _founded_before(f"the data folder or secrets of {old[0].name}")
            present = [it for node in members if (it := statuses[node])]
            if absent := [node.name for node in members if not statuses[node]]:
                wait: str | None = f"{', '.join(absent)} to start"
            else:
                waits = (it.waiting_for for it in present if it.founding and not it.founding.is_done)
                wait, has_asked = next((it for it in waits if it and "cluster found" not in it), None), True
                with suppress(Unavailable):
                    await asyncio.gather(*(supervisors.waive(it, Waiver(permit=True)) for it in members))
            if wait and wait != said:
                say(f"Waiting for {wait}")
            said = wait
            await asyncio.sleep(_POLL_S)
    permit.use_up()


def _is_new(status: Status) -> bool:
    return not status.joined and (status.founding is None or status.founding.is_new)


def _founded_before(evidence: str) -> InvalidInput:
    return InvalidInput(
        f"this cluster has been founded before, as shown by {evidence}. If its disks are lost for good, "
        "make a new cluster with `hedgerow cluster init`, and restore a backup to it"
    )


async def recover(cluster: Cluster, without: Collection[str], salvage: bool = False) -> None:
    """Start the refs without the nodes `without`, which must be stopped, and hold a minority of the members.

    With `salvage`, if too few folders are left for that, start from the best one alone.
    """
    async with connected(cluster) as (peers, _, supervisors):
        members = peers.live.voters()
        if unknown := set(without) - {node.name for node in peers.live.nodes.values()}:
            raise InvalidInput(f"no node is named {min(unknown)!r}")
        waiver = Waiver(frozenset(without), salvage)
        present = [node for node in members if node.name not in without]
        zones = {node.zone for node in members}  # One has two members while its vote passes.
        if len(present) < majority(members) and len({node.zone for node in present}) < majority(zones):
            raise InvalidInput(
                f"at least {majority(members)} of the {len(members)} members of the refs must be present"
            )
        statuses = await asyncio.gather(*map(supervisors.own_status, members))
        if any(status and status.is_voter for status in statuses):
            raise InvalidInput("the refs have a quorum, and need no recovery")
        for node, status in zip(members, statuses, strict=True):
            if status and node not in present:
                raise InvalidInput(f"{node.name} is running, and cannot be left out")
            if not status and node in present:
                raise Unavailable(f"{node.name} does not answer: start it, or leave it out too")
        await _await_journals(supervisors, peers, present, waiver)
        await journal.recover(cluster, peers, waiver.without, salvage)


async def _await_journals(
    supervisors: Supervisors, peers: Peers, members: list[Node], waiver: Waiver
) -> None:
    """See each member through its founding, as in an upgrade, and wait until its journal's process answers."""
    progressed = monotonic()
    while True:
        try:
            await asyncio.gather(*(journal.ask_status(peers, node) for node in members))
            return
        except Unavailable as error:
            failure = error
        await asyncio.gather(*(supervisors.waive(node, waiver) for node in members))
        statuses = [status for status in await supervisors.statuses(members) if status]
        waits = [it.waiting_for for it in statuses if it.founding and not it.founding.is_done]
        if waits and not any(waits):
            progressed = monotonic()
        elif monotonic() - progressed > (_TIMEOUT_S if waits else _START_S):
            raise Unavailable(f"the refs are waiting for {next(filter(None, waits))}") if waits else failure
        await asyncio.sleep(_POLL_S)
